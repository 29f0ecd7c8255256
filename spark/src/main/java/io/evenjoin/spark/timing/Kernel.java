package io.evenjoin.spark.timing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Optional;
import java.util.StringTokenizer;

/** What Linux tells of a thread and of the machine. Other systems tell nothing, and no failure here fails a task. */
final class Kernel {
    private static final int FIRST_BYTES = 256;

    /** The columns of /proc/stat up to the time that a virtual machine's host took, which counts as busy. */
    private static final int COLUMNS = 8;

    private static final int IDLE = 3;
    private static final int IDLE_FOR_A_DISK = 4;

    /** The time of all the machine's processors since it started. */
    record Ticks(long busy, long all) {}

    private Kernel() {}

    static Optional<Path> statusOfThisThread() {
        try {
            return Optional.of(Path.of("/proc/thread-self/stat").toRealPath());
        } catch (IOException notLinux) {
            return Optional.empty();
        }
    }

    /** R for a thread that runs or could, D for one that waits for a disk, and S for one that sleeps. */
    static char state(Path status) {
        String text = firstBytes(status.toString());
        int afterName = text.lastIndexOf(") ");
        return afterName < 0 ? 'S' : text.charAt(afterName + 2);
    }

    static Ticks ticks() {
        StringTokenizer words = new StringTokenizer(firstBytes("/proc/stat"));
        long busy = 0;
        long all = 0;
        if (words.countTokens() > COLUMNS && words.nextToken().equals("cpu")) {
            for (int column = 0; column < COLUMNS; column++) {
                long ticks = Long.parseLong(words.nextToken());
                all += ticks;
                busy += column == IDLE || column == IDLE_FOR_A_DISK ? 0 : ticks;
            }
        }
        return new Ticks(busy, all);
    }

    /** Unlike a channel, this stream also works on a thread that has been interrupted. */
    private static String firstBytes(String file) {
        try (InputStream in = new FileInputStream(file)) {
            return new String(in.readNBytes(FIRST_BYTES), ISO_8859_1);
        } catch (IOException notLinuxOrEnded) {
            return "";
        }
    }
}
