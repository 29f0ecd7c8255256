package io.evenjoin.harness.bench;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The class paths of stock Spark and of Comet, which Maven fetches when they are first needed. */
final class Peers {
    private static final Path PROJECT = Shell.HOME.resolve("harness/peers");

    private final Shell shell;
    private final Set<String> built = new HashSet<>();

    Peers(Shell shell) {
        this.shell = shell;
    }

    String classPath(Engine engine) throws IOException, InterruptedException {
        String peer = engine == Engine.COMET ? "comet" : "spark";
        if (built.add(peer)) {
            shell.require(List.of("mvn", "-B", "-q", "-f", PROJECT + "/pom.xml", "-Dpeer=" + peer, "compile"));
        }
        Path target = PROJECT.resolve("target").resolve(peer);
        return target.resolve("classes") + File.pathSeparator + Files.readString(target.resolve("classpath"));
    }
}
