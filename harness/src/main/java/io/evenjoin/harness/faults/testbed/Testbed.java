package io.evenjoin.harness.faults.testbed;

import io.evenjoin.harness.faults.client.Store;
import io.evenjoin.harness.faults.history.FaultKind;
import io.evenjoin.harness.faults.history.Setup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A cluster of {@code evenjoin node}s on one Linux machine, each with a network stack and a disk of its own.
 * {@code harness/run} starts the harness in fresh namespaces, so every process, mount and rule ends with it.
 */
public final class Testbed implements Machines, AutoCloseable {
    private final Setup setup;
    private final Path launcher;
    private final Path folder;
    private final List<String> machines;
    private final Network network;
    private final Links links;
    private final NameNodeProxy proxy;
    private final Map<String, Node> nodes = new LinkedHashMap<>();

    public Testbed(Setup setup, List<String> clients, Path launcher, Path folder) throws IOException {
        if (!Boolean.getBoolean("evenjoin.isolated")) {
            throw new IllegalStateException("The testbed changes mounts and networks; start it with harness/run");
        }
        this.setup = setup;
        this.launcher = launcher;
        this.folder = folder;
        this.machines = Stream.of(setup.coordinators(), setup.workers(), clients)
                .flatMap(List::stream)
                .toList();
        this.network = new Network(machines, folder);
        this.links = new Links(network, new Random(setup.seed()));
        this.proxy = new NameNodeProxy(setup.seed());
        // The second mount keeps our JVMs' files, which are named by process id, apart from those of other namespaces.
        Shell.run(
                "for place in %s /tmp/hsperfdata_root; do mkdir -p $place; mount -t tmpfs -o mode=755 none $place; done"
                        .formatted(folder.resolve("disks")));
        Shell.run("umask 077; head -c 24 /dev/urandom | base64 > " + secretFile());
        setup.coordinators().forEach(name -> addNode(name, "coordinator"));
        setup.workers().forEach(name -> addNode(name, "worker", "--cores", "1", "--memory", "700m"));
        Shell.run("%s node init --dir %s"
                .formatted(launcher, nodeFolder(setup.coordinators().get(0))));
        nodes.values().forEach(Node::start);
    }

    /** Sets a machine up to submit jobs, and returns its {@code --cluster} folder. */
    public Path client(String machine) {
        Path clientFolder = folder.resolve("logs").resolve(machine);
        Shell.run(String.join(" ", nodeCommand("client", machine, clientFolder)));
        return clientFolder;
    }

    /** Where embedded jobs find the name nodes. */
    public List<String> proxiedNameNodes() throws IOException {
        List<String> addresses = new ArrayList<>();
        for (String coordinator : setup.coordinators()) {
            addresses.add("hub:" + proxy.open(coordinator, Store.NAME_NODE_PORT));
        }
        return addresses;
    }

    public Path secretFile() {
        return folder.resolve("secret");
    }

    public String secret() throws IOException {
        return Files.readString(secretFile()).strip();
    }

    /** The logs and stored files, manifests among them, that hold the secret. */
    public List<String> filesWithSecret() {
        return Shell.run("cd %s; grep -rlsFf secret logs jobs disks/*/ || true".formatted(folder))
                .lines()
                .toList();
    }

    /** What to put before a command to run it on a machine. */
    public static List<String> enter(String machine) {
        return Network.enter(machine);
    }

    @Override
    public Runnable inject(FaultKind kind, List<String> targets) {
        List<Node> affected =
                targets.stream().filter(nodes::containsKey).map(nodes::get).toList();
        List<String> others =
                machines.stream().filter(machine -> !targets.contains(machine)).toList();
        List<String> peers = others.stream().filter(setup.workers()::contains).toList();
        Processes processes = new Processes(targets);
        return switch (kind) {
            case KILL -> {
                processes.kill();
                yield () -> affected.forEach(Node::start);
            }
            case TERMINATE -> {
                processes.signal("TERM");
                yield () -> {};
            }
            case DECOMMISSION -> {
                processes.giveNotice();
                yield () -> inject(FaultKind.KILL, targets).run();
            }
            case REPLACE_INPUT, SHORTEN_INPUT -> throw new IllegalArgumentException(kind + " strikes no machine");
            case SLOW -> processes.slowDown(folder.resolve("slow"), Duration.ofMillis(75), Duration.ofMillis(25));
            case CRAWL -> processes.slowDown(folder.resolve("crawl"), Duration.ofMillis(450), Duration.ofMillis(50));
            case FREEZE, PAUSE -> {
                processes.signal("STOP");
                yield () -> processes.signal("CONT");
            }
            case POWER_LOSS -> {
                processes.signal("STOP");
                affected.forEach(node -> node.disk().cutPower());
                processes.kill();
                yield () -> restart(affected, node -> node.disk().restorePower());
            }
            case WIPE -> {
                processes.kill();
                affected.forEach(Node::saveLogs);
                yield () -> restart(affected, node -> node.disk().wipe());
            }
            case OLD_DISK -> {
                processes.kill();
                affected.forEach(Node::saveLogs);
                yield () -> restart(affected, node -> node.disk().restore(oldCopy(node)));
            }
            case FILL_DISK -> {
                affected.forEach(node -> node.disk().fill());
                yield () -> affected.forEach(node -> node.disk().free());
            }
            case HANG_DISK -> {
                affected.forEach(node -> node.disk().hang());
                yield () -> affected.forEach(node -> node.disk().resume());
            }
            case LATE_RENAMES -> proxy.delayRenames(machines.size() - nodes.size());
            case PARTITION -> network.cutBothWays(targets, others);
            case DEAFEN -> network.cut(others, targets);
            case MUTE -> network.cut(targets, others);
            case PARTITION_PEERS -> network.cutBothWays(targets, peers);
            case CUT_LINKS -> links.cutSome(targets, peers);
            case FLAP_LINKS -> links.flapSome(targets, peers);
        };
    }

    @Override
    public Runnable insteadOfRename(int number, Runnable action) {
        return proxy.insteadOfRename(number, action);
    }

    @Override
    public void backUp() {
        nodes.values().forEach(node -> node.disk().backUp(oldCopy(node)));
    }

    @Override
    public void close() {
        new Processes(machines).kill();
        nodes.values().forEach(Node::saveLogs);
    }

    /**
     * Gives a client's machine a disk and a daemon, which faults then hit like a node. The command gets a folder on
     * that disk.
     */
    public void startDaemon(String machine, Function<Path, List<String>> command) {
        addNode(machine, command.apply(nodeFolder(machine))).start();
    }

    private void addNode(String name, String role, String... options) {
        addNode(
                name,
                Stream.concat(nodeCommand(role, name, nodeFolder(name)).stream(), Stream.of(options))
                        .toList());
    }

    private Node addNode(String name, List<String> command) {
        Disk disk = new Disk(
                folder.resolve("disks/" + name + ".img"), nodeFolder(name).getParent());
        disk.format();
        Node node = new Node(name, command, disk, folder.resolve("logs").resolve(name));
        nodes.put(name, node);
        return node;
    }

    private List<String> nodeCommand(String role, String host, Path nodeFolder) {
        return List.of(
                launcher.toString(),
                "node",
                role,
                "--dir=" + nodeFolder,
                "--host=" + host,
                "--coordinators=" + String.join(",", setup.coordinators()),
                "--secret-file=" + secretFile());
    }

    private Path oldCopy(Node node) {
        return folder.resolve("disks/" + node.name() + ".old");
    }

    private Path nodeFolder(String name) {
        return folder.resolve("disks").resolve(name).resolve("node");
    }

    private static void restart(List<Node> affected, Consumer<Node> beforeStart) {
        affected.forEach(beforeStart.andThen(Node::start));
    }
}
