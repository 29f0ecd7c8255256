package io.evenjoin.storage.commit;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.key.KeyRanges;
import io.evenjoin.core.progress.FinishedKeys;
import io.evenjoin.core.progress.FinishedSplits;
import io.evenjoin.core.progress.FinishedWork;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.report.RowCounts;
import io.evenjoin.core.stream.StreamPlan;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.partitioned.ParkedRows.Piece;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * An entry of a {@link ProgressLog} as JSON. The components' names are the file's, as in {@link StoredManifest}. Unlike a
 * manifest, an entry with a missing or unknown field is not read at all: its work can be done again.
 *
 * @param resultRevision see {@link Manifest#REVISION}
 * @param previous the checksum of the entry before, or empty
 * @param keysFirst null unless the join has such a plan, like the next
 * @param splits all that are finished, like the keys
 * @param files only those that no earlier entry has, like the parked rows
 */
record StoredProgress(
        int revision,
        int resultRevision,
        String previous,
        long seed,
        KeysFirst keysFirst,
        Stream stream,
        Splits splits,
        Keys keys,
        List<File> files,
        List<Parked> parked) {
    /** Raise it if a field changes its meaning, as it does with the hash of keys, the filters or the bytes of parked rows. */
    static final int REVISION = 1;

    private static final ObjectMapper JSON =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

    StoredProgress {
        requireNonNull(previous);
        requireNonNull(splits);
        requireNonNull(keys);
        files = List.copyOf(files);
        parked = List.copyOf(parked);
    }

    static StoredProgress of(String previous, Progress progress) {
        FinishedWork work = progress.work();
        return new StoredProgress(
                REVISION,
                Manifest.REVISION,
                previous,
                work.seed(),
                work.keysFirst().map(KeysFirst::of).orElse(null),
                work.stream().map(Stream::of).orElse(null),
                Splits.of(work.splits()),
                Keys.of(work.keys()),
                progress.files().stream().map(File::of).toList(),
                progress.parked().stream().map(Parked::of).toList());
    }

    /** Empty unless the text is an entry of these revisions that follows the given one. */
    static Optional<Progress> read(String json, String previous) {
        try {
            return Optional.ofNullable(JSON.readValue(json, StoredProgress.class))
                    .filter(entry -> entry.revision == REVISION && entry.resultRevision == Manifest.REVISION)
                    .filter(entry -> entry.previous.equals(previous))
                    .map(StoredProgress::live);
        } catch (JacksonException | IllegalArgumentException damagedOrForeign) {
            return Optional.empty();
        }
    }

    String toJson() throws IOException {
        return JSON.writeValueAsString(this);
    }

    private Progress live() {
        return new Progress(
                new FinishedWork(
                        seed,
                        Optional.ofNullable(keysFirst).map(KeysFirst::live),
                        Optional.ofNullable(stream).map(Stream::live),
                        splits.live(),
                        keys.live()),
                files.stream().map(File::live).toList(),
                parked.stream().map(Parked::live).toList());
    }

    record KeysFirst(boolean shufflesBits, Filter left, Filter right, int cellBits, int parts, boolean onDriver) {
        KeysFirst {
            requireNonNull(left);
            requireNonNull(right);
        }

        static KeysFirst of(KeysFirstPlan plan) {
            Both<Filter> sides = Both.of(side -> new Filter(
                    plan.tested().on(side),
                    plan.keptShares().on(side),
                    plan.partWords().on(side)));
            boolean shufflesBits = switch (plan.form()) {
                case BITS -> true;
                case FILTER -> false;
            };
            return new KeysFirst(
                    shufflesBits, sides.left(), sides.right(), plan.cellBits(), plan.parts(), plan.onDriver());
        }

        KeysFirstPlan live() {
            Both<Filter> sides = new Both<>(left, right);
            return new KeysFirstPlan(
                    shufflesBits ? KeysFirstPlan.Form.BITS : KeysFirstPlan.Form.FILTER,
                    sides.map(Filter::tested),
                    sides.map(Filter::keptShare),
                    cellBits,
                    parts,
                    sides.map(Filter::partWords),
                    onDriver);
        }
    }

    /** A packed result is never resumed. */
    record Counts(long left, long right, long hotInBoth, long hotInOne, long cold, long padding, long projected) {
        static Counts of(RowCounts rows) {
            return new Counts(
                    rows.left(),
                    rows.right(),
                    rows.hotInBoth(),
                    rows.hotInOne(),
                    rows.cold(),
                    rows.padding(),
                    rows.projected());
        }

        RowCounts live() {
            return new RowCounts(left, right, hotInBoth, hotInOne, cold, padding, PackedRowCounts.NONE, projected);
        }
    }

    record Stream(
            boolean buildsLeft,
            int parts,
            long maxTableBytes,
            double maxPartnerRows,
            double maxPartnerBytes,
            long[] hotHashes,
            double matchedShare) {
        Stream {
            requireNonNull(hotHashes);
        }

        static Stream of(StreamPlan plan) {
            return new Stream(
                    plan.built() == Side.LEFT,
                    plan.parts(),
                    plan.maxTableBytes(),
                    plan.maxPartners().rows(),
                    plan.maxPartners().bytes(),
                    plan.hotHashes(),
                    plan.matchedShare());
        }

        StreamPlan live() {
            return new StreamPlan(
                    buildsLeft ? Side.LEFT : Side.RIGHT,
                    parts,
                    maxTableBytes,
                    new Volume(maxPartnerRows, maxPartnerBytes),
                    hotHashes,
                    matchedShare);
        }
    }

    record Filter(boolean tested, double keptShare, int partWords) {}

    record Splits(boolean all, List<Long> ids, Counts rows) {
        Splits {
            ids = List.copyOf(ids);
            requireNonNull(rows);
        }

        static Splits of(FinishedSplits splits) {
            return new Splits(splits.areAll(), splits.ids().stream().sorted().toList(), Counts.of(splits.rows()));
        }

        FinishedSplits live() {
            return new FinishedSplits(all, Set.copyOf(ids), rows.live());
        }
    }

    record Keys(long[] bounds, long[] exceptions, boolean nulls, Counts rows) {
        Keys {
            requireNonNull(bounds);
            requireNonNull(exceptions);
            requireNonNull(rows);
        }

        static Keys of(FinishedKeys keys) {
            KeyRanges ranges = keys.ranges();
            return new Keys(ranges.bounds(), ranges.exceptions(), ranges.hasNulls(), Counts.of(keys.rows()));
        }

        FinishedKeys live() {
            return new FinishedKeys(new KeyRanges(bounds, exceptions, nulls), rows.live());
        }
    }

    /** @param partition may have nulls */
    record File(String name, long rows, long bytes, List<String> partition) {
        File {
            requireNonNull(partition);
            if (!PartitionFolders.contain(new DataFile(name, rows, bytes))) {
                throw new IllegalArgumentException(name + " lies outside the result");
            }
        }

        static File of(DataFile file) {
            return new File(file.name(), file.rows(), file.bytes(), file.partition());
        }

        DataFile live() {
            return new DataFile(name, rows, bytes).withPartition(partition);
        }
    }

    record Parked(
            String folder, List<String> values, long weight, String file, long offset, int length, long checksum) {
        Parked {
            requireNonNull(values);
            requireNonNull(file);
            if (!PartitionFolders.isPartition(folder)) {
                throw new IllegalArgumentException(folder + " is no partition");
            }
        }

        static Parked of(Piece piece) {
            return new Parked(
                    piece.folder(),
                    piece.values(),
                    piece.weight(),
                    piece.file(),
                    piece.offset(),
                    piece.length(),
                    piece.checksum());
        }

        Piece live() {
            return new Piece(folder, values, weight, file, offset, length, checksum);
        }
    }
}
