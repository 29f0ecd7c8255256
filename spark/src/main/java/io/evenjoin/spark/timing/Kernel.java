package io.evenjoin.spark.timing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.evenjoin.core.report.ProcessorTime;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** What Linux tells of a thread and of the machine. Other systems tell nothing, and no failure here fails a task. */
final class Kernel {
    private static final int FIRST_BYTES = 256;

    /** The columns user, nice, system, idle, iowait, irq, softirq and steal. */
    private static final Pattern MACHINE = Pattern.compile("cpu" + " +(\\d{1,18})".repeat(8));

    /** After the name and eleven other fields come the times in user and in system mode. */
    private static final Pattern PROCESS = Pattern.compile("(?s).*\\)(?: \\S+){11} (\\d{1,18}) (\\d{1,18})");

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

    /** In ticks, since the machine and this process started. */
    static ProcessorTime processors() {
        Matcher machine = MACHINE.matcher(firstBytes("/proc/stat"));
        Matcher process = PROCESS.matcher(firstBytes("/proc/self/stat"));
        if (!machine.lookingAt() || !process.lookingAt()) {
            return ProcessorTime.NONE;
        }
        long own = sum(process, 1, 2);
        return new ProcessorTime(own, sum(machine, 1, 2, 3, 6, 7) - own, sum(machine, 8), sum(machine, 4, 5));
    }

    private static long sum(Matcher fields, int... groups) {
        return IntStream.of(groups)
                .mapToLong(group -> Long.parseLong(fields.group(group)))
                .sum();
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
