package io.evenjoin.cluster.node;

import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.storage.store.DaemonThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Ends a node whose folder has been replaced or deleted. Its lock went with the old folder, so no command could find or stop it. */
final class ClaimMonitor {
    private final NodeFolder folder;
    private final Object claimed;

    /** This process must have claimed the folder. */
    ClaimMonitor(NodeFolder folder) throws IOException {
        this.folder = folder;
        this.claimed = pidFileKey();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task runs as long as the node.
    void start(Consumer<String> tell) {
        Executors.newSingleThreadScheduledExecutor(DaemonThreads.named("watch-claim"))
                .scheduleWithFixedDelay(() -> exitIfLost(tell), 1, 1, TimeUnit.SECONDS);
    }

    private boolean isLost() {
        try {
            return !Objects.equals(claimed, pidFileKey());
        } catch (NoSuchFileException gone) {
            return true;
        } catch (IOException ofADiskThatMayComeBack) {
            return false;
        }
    }

    @SuppressWarnings("SystemExitOutsideMain") // Nodes are crash-only, and the main thread may hang on that disk.
    private void exitIfLost(Consumer<String> tell) {
        if (isLost()) {
            tell.accept("This node ends, because " + folder.root() + " has been replaced or deleted. Start it again.");
            System.exit(1);
        }
    }

    /** The file is not opened, since closing it would release this process's locks. */
    private Object pidFileKey() throws IOException {
        return Files.readAttributes(folder.pidFile(), BasicFileAttributes.class).fileKey();
    }
}
