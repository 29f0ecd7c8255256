package io.evenjoin.cluster.layout;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;

/**
 * A class data sharing (CDS) archive of the library classes that a join loads, so that drivers and
 * executors start sooner. An archive is valid only for the JVM and the jars that it was made from,
 * so each installation makes its own.
 */
public record ClassArchive(Installation installation) {
    public List<String> options() {
        return Files.exists(file()) ? List.of("-XX:SharedArchiveFile=" + file(), "-Xlog:cds=off") : List.of();
    }

    /**
     * Creates the archive unless a valid one exists. Of several processes, one does so and the
     * others wait.
     */
    public void ensure(Consumer<String> tell) throws InterruptedException {
        try (FileChannel lock = FileChannel.open(sibling(".lock"), CREATE, WRITE);
                InputStream classList =
                        new GZIPInputStream(Files.newInputStream(installation.conf("classes.txt.gz")))) {
            byte[] names = classList.readAllBytes();
            lock.lock();
            if (!isValid(names)) {
                tell.accept("Archiving classes, once for this installation, so that jobs start sooner.");
                create(names);
            }
        } catch (IOException failure) {
            tell.accept("Jobs will start more slowly, without an archive of classes: " + failure);
        }
    }

    private boolean isValid(byte[] names) throws IOException, InterruptedException {
        return Files.exists(file())
                && Files.exists(list())
                && Arrays.equals(Files.readAllBytes(list()), names)
                && java("-Xshare:on", "-XX:SharedArchiveFile=" + file(), "-version");
    }

    private void create(byte[] names) throws IOException, InterruptedException {
        Path staged = sibling(".new");
        Files.deleteIfExists(file());
        Files.write(list(), names);
        try {
            if (!java("-Xshare:dump", "-XX:SharedClassListFile=" + list(), "-XX:SharedArchiveFile=" + staged)) {
                throw new IOException("this JVM could not write one");
            }
            AtomicFiles.publish(staged, file());
        } finally {
            Files.deleteIfExists(staged);
        }
    }

    private boolean java(String... options) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                List.of(installation.java().toString(), "-XX:+UseG1GC", "-Xmx512m", "-cp", installation.libraries()));
        command.addAll(List.of(options));
        Process java = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.DISCARD)
                .start();
        return java.waitFor() == 0;
    }

    private Path file() {
        return sibling(".jsa");
    }

    private Path list() {
        return sibling(".txt");
    }

    private Path sibling(String extension) {
        return installation.home().resolve("classes" + extension);
    }
}
