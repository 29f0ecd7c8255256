package io.evenjoin.cluster.node;

import io.evenjoin.storage.store.DaemonThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Ends a node once a path no longer leads to the file or folder that it led to, as after a change of disks. */
final class ReplacementMonitor {
    private final Path path;
    private final Object original;
    private final Consumer<String> tell;

    private ReplacementMonitor(Path path, Consumer<String> tell) throws IOException {
        this.path = path;
        this.tell = tell;
        this.original = fileKey();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task runs as long as the node.
    static void watch(Path path, Consumer<String> tell) throws IOException {
        ReplacementMonitor monitor = new ReplacementMonitor(path, tell);
        Executors.newSingleThreadScheduledExecutor(DaemonThreads.named("watch-" + path.getFileName()))
                .scheduleWithFixedDelay(monitor::exitIfReplaced, 1, 1, TimeUnit.SECONDS);
    }

    @SuppressWarnings("SystemExitOutsideMain") // Nodes are crash-only, and the main thread may hang on that disk.
    private void exitIfReplaced() {
        if (isReplaced()) {
            tell.accept("This node ends, because " + path
                    + " has been replaced or has gone. Start it again once its disk is in place.");
            System.exit(1);
        }
    }

    private boolean isReplaced() {
        try {
            return !Objects.equals(original, fileKey());
        } catch (NoSuchFileException gone) {
            return true;
        } catch (IOException ofADiskThatMayComeBack) {
            return false;
        }
    }

    /** The file is not opened, since closing it would release this process's locks. */
    private Object fileKey() throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }
}
