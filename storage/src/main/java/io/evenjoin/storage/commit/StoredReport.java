package io.evenjoin.storage.commit;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.report.CoreTime;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.report.KeysFirstReport;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.report.RowCounts;
import io.evenjoin.core.report.StageSpan;
import io.evenjoin.core.report.WorkerLoad;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/**
 * A {@link JoinReport} as JSON, inside a {@link StoredManifest} and under its rules.
 *
 * @param largestScan null in a manifest of 0.2
 * @param keysFirst null if the join did not read its keys first
 */
record StoredReport(
        Counts counts,
        List<Worker> workers,
        List<Key> hotKeys,
        List<Stage> stages,
        int rounds,
        long spilledBytes,
        long shuffledBytes,
        double sentRatio,
        long seed,
        Scan largestScan,
        @JsonInclude(JsonInclude.Include.NON_NULL) KeysFirst keysFirst) {
    StoredReport {
        requireNonNull(counts);
        workers = List.copyOf(workers);
        hotKeys = List.copyOf(hotKeys);
        stages = List.copyOf(stages);
    }

    static StoredReport of(JoinReport report) {
        return new StoredReport(
                Counts.of(report.counts()),
                report.workers().stream().map(Worker::of).toList(),
                report.hotKeys().stream().map(Key::of).toList(),
                report.stages().stream().map(Stage::of).toList(),
                report.rounds(),
                report.spilledBytes(),
                report.shuffledBytes(),
                report.sentRatio(),
                report.seed(),
                Scan.of(report.largestScan()),
                report.keysFirst().exists() ? KeysFirst.of(report.keysFirst()) : null);
    }

    JoinReport live() {
        return new JoinReport(
                counts.live(),
                workers.stream().map(Worker::live).toList(),
                hotKeys.stream().map(Key::live).toList(),
                stages.stream().map(Stage::live).toList(),
                rounds,
                spilledBytes,
                shuffledBytes,
                sentRatio,
                seed,
                largestScan == null ? Volume.NONE : largestScan.live(),
                keysFirst == null ? KeysFirstReport.NONE : keysFirst.live());
    }

    record KeysFirst(String form, long leftRows, long rightRows) {
        KeysFirst {
            requireNonNull(form);
        }

        static KeysFirst of(KeysFirstReport report) {
            return new KeysFirst(report.form(), report.leftRows(), report.rightRows());
        }

        KeysFirstReport live() {
            return new KeysFirstReport(form, leftRows, rightRows);
        }
    }

    record Counts(
            long left,
            long right,
            long hotInBoth,
            long hotInOne,
            long cold,
            long padding,
            Packed packed,
            long projected,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long resumed) {
        Counts {
            requireNonNull(packed);
        }

        static Counts of(RowCounts counts) {
            return new Counts(
                    counts.left(),
                    counts.right(),
                    counts.hotInBoth(),
                    counts.hotInOne(),
                    counts.cold(),
                    counts.padding(),
                    Packed.of(counts.packed()),
                    counts.projected(),
                    counts.resumed());
        }

        RowCounts live() {
            return new RowCounts(left, right, hotInBoth, hotInOne, cold, padding, packed.live(), projected, resumed);
        }
    }

    record Packed(long stored, BigInteger pairs) {
        Packed {
            requireNonNull(pairs);
        }

        static Packed of(PackedRowCounts packed) {
            return new Packed(packed.stored(), packed.pairs());
        }

        PackedRowCounts live() {
            return new PackedRowCounts(stored, pairs);
        }
    }

    /** @param replacements null in an older manifest, whose {@code availableMillis} is zero */
    record Worker(
            String id,
            String host,
            boolean upThroughout,
            long rowsIn,
            long rowsOut,
            long bytesIn,
            long bytesOut,
            long availableMillis,
            List<String> replacements) {
        static Worker of(WorkerLoad worker) {
            return new Worker(
                    worker.id(),
                    worker.host(),
                    worker.upThroughout(),
                    worker.rowsIn(),
                    worker.rowsOut(),
                    worker.bytesIn(),
                    worker.bytesOut(),
                    worker.availableMillis(),
                    worker.replacements());
        }

        WorkerLoad live() {
            return new WorkerLoad(
                    id,
                    host,
                    upThroughout,
                    rowsIn,
                    rowsOut,
                    bytesIn,
                    bytesOut,
                    availableMillis,
                    replacements == null ? List.of() : replacements);
        }
    }

    record Key(
            String value,
            long hash,
            long leftRows,
            long rightRows,
            Path path,
            boolean broadcast,
            int leftChunks,
            int rightChunks,
            int round) {
        Key {
            requireNonNull(path);
        }

        static Key of(HotKey key) {
            return new Key(
                    key.value(),
                    key.hash(),
                    key.leftRows(),
                    key.rightRows(),
                    Path.of(key.path()),
                    key.broadcast(),
                    key.leftChunks(),
                    key.rightChunks(),
                    key.round());
        }

        HotKey live() {
            return new HotKey(value, hash, leftRows, rightRows, path.live(), broadcast, leftChunks, rightChunks, round);
        }
    }

    enum Path {
        HOT_IN_BOTH,
        HOT_IN_ONE,
        COLD;

        static Path of(KeyPath path) {
            return switch (path) {
                case HOT_IN_BOTH -> HOT_IN_BOTH;
                case HOT_IN_ONE -> HOT_IN_ONE;
                case COLD -> COLD;
            };
        }

        KeyPath live() {
            return switch (this) {
                case HOT_IN_BOTH -> KeyPath.HOT_IN_BOTH;
                case HOT_IN_ONE -> KeyPath.HOT_IN_ONE;
                case COLD -> KeyPath.COLD;
            };
        }
    }

    /**
     * @param coreTime null in a manifest of 0.1
     * @param times null up to 0.4, and for a stage without work
     */
    record Stage(
            String name,
            long startMillis,
            long endMillis,
            int tasks,
            int retries,
            Time coreTime,
            @JsonInclude(JsonInclude.Include.NON_NULL) StoredStageTimes times) {
        static Stage of(StageSpan stage) {
            return new Stage(
                    stage.name(),
                    stage.startMillis(),
                    stage.endMillis(),
                    stage.tasks(),
                    stage.retries(),
                    Time.of(stage.coreTime()),
                    stage.times().map(StoredStageTimes::of).orElse(null));
        }

        StageSpan live() {
            return new StageSpan(
                    name,
                    startMillis,
                    endMillis,
                    tasks,
                    retries,
                    coreTime == null ? CoreTime.NONE : coreTime.live(),
                    Optional.ofNullable(times).map(StoredStageTimes::live));
        }
    }

    record Time(long computing, long fetching, long writing, long idle) {
        static Time of(CoreTime time) {
            return new Time(time.computing(), time.fetching(), time.writing(), time.idle());
        }

        CoreTime live() {
            return new CoreTime(computing, fetching, writing, idle);
        }
    }

    record Scan(double rows, double bytes) {
        static Scan of(Volume volume) {
            return new Scan(volume.rows(), volume.bytes());
        }

        Volume live() {
            return new Volume(rows, bytes);
        }
    }
}
