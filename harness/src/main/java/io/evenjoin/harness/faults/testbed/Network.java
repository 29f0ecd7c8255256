package io.evenjoin.harness.faults.testbed;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A network namespace for each machine, all on one bridge. The harness and its readers sit on the bridge itself, and
 * are never cut off.
 */
final class Network {
    private static final String SUBNET = "10.99.0.";

    private final List<String> machines;
    private final AtomicInteger cuts = new AtomicInteger();

    Network(List<String> machines, Path folder) throws IOException {
        this.machines = machines;
        Shell.run("""
                mkdir -p /run/netns; mount -t tmpfs none /run/netns
                ip link set lo up; ip link add name hub up type bridge; ip address add %s254/24 dev hub""".formatted(SUBNET));
        machines.forEach(this::connect);
        String hosts = machines.stream()
                .map(machine -> address(machine) + " " + machine + "\n")
                .collect(joining());
        Path hostsFile =
                Files.writeString(folder.resolve("hosts"), "127.0.0.1 localhost\n" + SUBNET + "254 hub\n" + hosts);
        Shell.run("mount --bind %s /etc/hosts; hostname hub".formatted(hostsFile));
    }

    /** What to put before a command to run it on a machine. */
    static List<String> enter(String machine) {
        return List.of(
                "nsenter",
                "--net=/run/netns/" + machine,
                "unshare",
                "--uts",
                "sh",
                "-c",
                "hostname $0 && exec \"$@\"",
                machine);
    }

    /** Silently drops what the senders send to the receivers, until the result is run. */
    Runnable cut(List<String> senders, List<String> receivers) {
        String table = "table ip cut" + cuts.incrementAndGet();
        String addresses = senders.stream().map(this::address).collect(joining(", "));
        nft(
                receivers,
                "%s { chain incoming { type filter hook input priority 0; ip saddr { %s } drop; }; }"
                        .formatted(table, addresses));
        return () -> nft(receivers, "delete " + table);
    }

    Runnable cutBothWays(List<String> side, List<String> otherSide) {
        List<Runnable> repairs = List.of(cut(otherSide, side), cut(side, otherSide));
        return () -> repairs.forEach(Runnable::run);
    }

    private static void nft(List<String> machines, String rules) {
        machines.parallelStream()
                .forEach(machine ->
                        Shell.run("nsenter --net=/run/netns/%s nft -f - <<< '%s'".formatted(machine, rules)));
    }

    private void connect(String machine) {
        Shell.run("""
                ip netns add %1$s
                ip link add name %1$s master hub up type veth peer name eth0 netns %1$s
                ip -n %1$s address add %2$s/24 dev eth0; ip -n %1$s link set eth0 up; ip -n %1$s link set lo up""".formatted(machine, address(machine)));
    }

    private String address(String machine) {
        return SUBNET + (machines.indexOf(machine) + 1);
    }
}
