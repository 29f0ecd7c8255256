package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Location;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.Collection;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** An output folder, and the rules on who may write it. */
public final class FolderOutput implements Output {
    private static final String CHOOSE_ANOTHER = "Choose another --out.";

    private final Configuration hadoop;
    private final Location location;
    private final Store store;
    private final boolean replacesPartitions;

    private FolderOutput(Configuration hadoop, Location location, Store store, boolean replacesPartitions) {
        this.hadoop = hadoop;
        this.location = location;
        this.store = store;
        this.replacesPartitions = replacesPartitions;
    }

    /** Refuses a path that no result can be committed to. Writes nothing. */
    public static FolderOutput of(Configuration hadoop, String out) {
        try {
            Location location = Location.of(new Path(out), hadoop);
            location.requireAtomicRename();
            requireOrdinary(location);
            return new FolderOutput(hadoop, location, Store.at(location.parent(), () -> hadoop), false);
        } catch (IllegalArgumentException e) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, "'" + out + "' is not a usable path: " + e.getMessage(), CHOOSE_ANOTHER, e);
        } catch (IOException e) {
            throw StorageFailure.opening(out, e);
        }
    }

    /** The same folder, where overwriting may replace a whole partitioned table, as it does in Spark. */
    public FolderOutput replacingPartitions() {
        return new FolderOutput(hadoop, location, store, true);
    }

    /** Refuses to write into an input, or over one. */
    @Override
    public void requireNoOverlap(Collection<Path> inputs) {
        try {
            for (Path path : inputs) {
                Location input = Location.of(path, hadoop);
                if (input.contains(location) || location.contains(input)) {
                    throw new EvenJoinException(
                            ErrorCode.BAD_OPTION,
                            "The output " + location + " overlaps the input " + input + ".",
                            "Choose an --out that neither holds an input nor lies inside one.");
                }
            }
        } catch (IOException e) {
            throw StorageFailure.opening(location, e);
        }
    }

    /** Settles what earlier jobs left undone here, then answers with the job's result or lets it begin. */
    @Override
    public BeginResult begin(JobDescription job, IfExists ifExists) {
        try {
            new DeadJobCleaner(store).settle(name());
            Optional<ExistingOutput> occupant = occupant();
            if (occupant.isPresent() && ifExists == IfExists.KEEP) {
                return earlierResult(job, occupant.get(), "already holds");
            }
            occupant.ifPresent(this::requireReplaceable);
            return new FolderCommit(this, job, occupant);
        } catch (IOException e) {
            throw StorageFailure.opening(location, e);
        }
    }

    @Override
    public boolean isReachable() {
        try {
            store.exists(name());
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public Optional<Committed> preview(JobDescription job, IfExists ifExists) {
        try {
            Optional<ExistingOutput> occupant = occupant();
            if (occupant.isPresent() && ifExists == IfExists.KEEP) {
                return Optional.of(earlierResult(job, occupant.get(), "already holds"));
            }
            occupant.ifPresent(this::requireReplaceable);
            return Optional.empty();
        } catch (IOException e) {
            throw StorageFailure.opening(location, e);
        }
    }

    @Override
    public long freeBytes(long wantedBytes) {
        try {
            return store.freeBytes(wantedBytes);
        } catch (IOException e) {
            throw StorageFailure.opening(location, e);
        }
    }

    @Override
    public String toString() {
        return location.toString();
    }

    Configuration hadoop() {
        return hadoop;
    }

    Store store() {
        return store;
    }

    String name() {
        return location.path().getName();
    }

    /** The same folder, reached through a store that a test has made faulty. */
    FolderOutput through(UnaryOperator<Store> faults) {
        return new FolderOutput(hadoop, location, faults.apply(store), replacesPartitions);
    }

    Optional<ExistingOutput> occupant() throws IOException {
        Optional<ExistingOutput> occupant = ExistingOutput.of(store, name());
        if (occupant.isPresent() || !store.exists(name())) {
            return occupant;
        }
        // It is a file, or a result that was published between the two looks.
        return Optional.of(
                ExistingOutput.of(store, name()).orElseThrow(() -> exists("is not a folder", CHOOSE_ANOTHER)));
    }

    /** The occupant, if it is the whole result of the same job. */
    Committed earlierResult(JobDescription job, ExistingOutput occupant, String holds) throws IOException {
        String remedy = "Choose another --out, or pass --overwrite to replace it.";
        Manifest manifest = readManifest().orElseThrow(() -> exists("exists and is not a join's result", remedy));
        Optional<String> difference = job.differenceFrom(manifest.job());
        if (difference.isPresent()) {
            throw exists(holds + " the result of " + difference.get(), remedy);
        }
        if (!occupant.isExactly(manifest.files())) {
            throw exists(holds + " other files than its manifest lists", remedy);
        }
        // Its job may have died between the rename and this.
        store.force("");
        return new Committed(manifest, true);
    }

    Optional<Manifest> manifest() {
        try {
            return store.list(name()).isPresent() ? readManifest() : Optional.empty();
        } catch (IOException e) {
            throw StorageFailure.opening(location, e);
        }
    }

    Optional<Manifest> readManifest() throws IOException {
        return Manifest.in(store, name());
    }

    private void requireReplaceable(ExistingOutput occupant) {
        Optional<String> stranger =
                occupant.partition().filter(found -> !replacesPartitions).or(occupant::stranger);
        if (stranger.isPresent()) {
            throw exists(
                    "holds " + stranger.get() + ", and --overwrite replaces only a folder of Parquet files",
                    "Choose another --out, or remove the folder yourself.");
        }
    }

    private EvenJoinException exists(String problem, String remedy) {
        return new EvenJoinException(ErrorCode.OUTPUT_EXISTS, location + " " + problem + ".", remedy);
    }

    private static void requireOrdinary(Location location) {
        for (Path path = location.path(); path != null; path = path.getParent()) {
            if (location.path().isRoot() || JobFolder.isReserved(path.getName())) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        location + " is a file system's root, or a job's staging folder.",
                        CHOOSE_ANOTHER);
            }
        }
    }
}
