package io.evenjoin.harness.faults.client;

import io.evenjoin.harness.faults.history.Fingerprint;
import io.evenjoin.harness.faults.history.Read;
import io.evenjoin.harness.faults.history.Read.Observation;
import io.evenjoin.harness.faults.history.Read.Purpose;
import io.evenjoin.harness.faults.history.Recorder;
import io.evenjoin.harness.faults.history.Span;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.hadoop.fs.FileUtil;

/**
 * Reads one result folder as an analyst's tool would, and records what it saw.
 *
 * @param beforePartitions the time between listing the folder and listing the partitions in it
 */
public record ResultReader(Store store, String out, Recorder recorder, Duration beforePartitions) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration REREAD_INTERVAL = Duration.ofSeconds(10);
    private static final Duration AUDIT_TIMEOUT = Duration.ofMinutes(2);

    public ResultReader(Store store, String out, Recorder recorder) {
        this(store, out, recorder, Duration.ZERO);
    }

    /** Lists the folder all the time, and reads it whenever the listing changes, and now and then besides. */
    public Read pollUntil(BooleanSupplier stop) throws InterruptedException {
        Read last = recorder.record(read(Purpose.POLL, files -> true).orElseThrow());
        while (!stop.getAsBoolean()) {
            Thread.sleep(POLL_INTERVAL.toMillis() * (last.observation() == Observation.UNREACHABLE ? 20 : 1));
            boolean due = last.observation() == Observation.UNREACHABLE
                    || Span.since(last.span().endMillis()).seconds() > REREAD_INTERVAL.toSeconds();
            List<String> known = last.files();
            last = read(Purpose.POLL, files -> due || !files.equals(known))
                    .map(recorder::record)
                    .orElse(last);
        }
        return last;
    }

    public Read audit() throws InterruptedException {
        Instant deadline = Instant.now().plus(AUDIT_TIMEOUT);
        Read read = read(Purpose.AUDIT, files -> true).orElseThrow();
        while (read.observation() == Observation.UNREACHABLE && Instant.now().isBefore(deadline)) {
            Thread.sleep(1000);
            read = read(Purpose.AUDIT, files -> true).orElseThrow();
        }
        return recorder.record(read);
    }

    private Optional<Read> read(Purpose purpose, Predicate<List<String>> worthReading) throws InterruptedException {
        long startMillis = System.currentTimeMillis();
        List<String> files = List.of();
        try {
            files = store.list(out, beforePartitions);
            if (!worthReading.test(files)) {
                return Optional.empty();
            }
            Fingerprint rows = files.isEmpty() ? null : fetchAndFingerprint(files);
            Observation observation = files.isEmpty() ? Observation.NOTHING : Observation.ROWS;
            return Optional.of(new Read(purpose, out, Span.since(startMillis), observation, files, rows, ""));
        } catch (IOException | SQLException e) {
            Observation observation = e instanceof SQLException ? Observation.DAMAGED : Observation.UNREACHABLE;
            String error = e.toString().lines().findFirst().orElseThrow();
            return Optional.of(new Read(purpose, out, Span.since(startMillis), observation, files, null, error));
        }
    }

    private Fingerprint fetchAndFingerprint(List<String> files) throws IOException, InterruptedException, SQLException {
        Path copy = Files.createTempDirectory("evenjoin-read");
        try {
            for (String file : files) {
                try (InputStream bytes = store.open(out, file)) {
                    // Iceberg gives whole paths, and its files hold their partition columns themselves.
                    Path local = Path.of(copy + "/" + (file.contains("/data/") ? file.replace('=', '-') : file));
                    Files.createDirectories(local.getParent());
                    Files.copy(bytes, local);
                }
            }
            return Reference.fingerprint(copy);
        } finally {
            FileUtil.fullyDelete(copy.toFile());
        }
    }
}
