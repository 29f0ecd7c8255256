package io.evenjoin.storage.commit;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.CharConversionException;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/**
 * Describes a committed result and the job that made it. It is published with the data, as {@value #FILE_NAME}
 * in the form of a {@link StoredManifest}.
 *
 * @param committedAt an ISO 8601 instant, just before the commit
 * @param options the options that determine the result, in the order given
 * @param rows the rows of the join; a packed result stores fewer
 * @param files exactly the result's files
 * @param revision the {@link #REVISION} of the program that computed it, or 0 if that had none
 */
public record Manifest(
        String jobId,
        String committedAt,
        InputDescription left,
        InputDescription right,
        Map<String, String> options,
        BigInteger rows,
        List<DataFile> files,
        JoinReport report,
        int revision) {
    public static final String FILE_NAME = "_manifest.json";

    /** Its name in a result that has it only for the commit's sake. Other programs would read the usual one as JSON or CSV. */
    static final String HIDDEN_NAME = ".evenjoin-manifest";

    /** Raise it in each release that mends a wrong result, so that a repeated job computes its rows again. */
    static final int REVISION = 4;

    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    /** Throws {@link ErrorCode#MISSING_INPUT} if the folder holds no committed result. */
    public static Manifest read(Configuration hadoop, Path resultDir) {
        return find(hadoop, resultDir)
                .orElseThrow(
                        () -> new EvenJoinException(
                                ErrorCode.MISSING_INPUT,
                                resultDir + " is not a committed result: it has no readable " + FILE_NAME + ".",
                                "Give the folder of a join's --out. In Spark SQL, only a whole folder that EvenJoinWrite wrote has one."));
    }

    static Optional<Manifest> find(Configuration hadoop, Path resultDir) {
        return ObjectStoreOutput.holds(resultDir.toString())
                ? new ObjectStoreOutput(hadoop, resultDir).manifest()
                : FolderOutput.of(hadoop, resultDir.toString()).manifest();
    }

    /** Reads a folder's manifest. Empty if it is missing or damaged. */
    static Optional<Manifest> in(Store store, String folder) throws IOException {
        return at(store, folder + "/" + FILE_NAME);
    }

    /** The same under either name. */
    static Optional<Manifest> ofCommitIn(Store store, String folder) throws IOException {
        Optional<Manifest> shown = in(store, folder);
        return shown.isPresent() ? shown : at(store, folder + "/" + HIDDEN_NAME);
    }

    private static Optional<Manifest> at(Store store, String file) throws IOException {
        Optional<byte[]> json = store.read(file);
        return json.isPresent() ? ifValid(json.get()) : Optional.empty();
    }

    static Optional<Manifest> ifValid(byte[] json) throws IOException {
        try {
            return Optional.ofNullable(JSON.readValue(json, StoredManifest.class))
                    .map(StoredManifest::live)
                    .filter(Manifest::isValid);
        } catch (JacksonException | CharConversionException | ArithmeticException damagedOrForeign) {
            return Optional.empty();
        }
    }

    /** Creates a manifest. Throws unless the files hold as many rows as the join produced. */
    public static Manifest of(String jobId, JobDescription job, List<DataFile> files, JoinReport report) {
        long rows = files.stream().mapToLong(DataFile::rows).reduce(0, Math::addExact);
        if (rows != report.counts().stored()) {
            throw StorageFailure.countsDisagree(
                    "The join made " + report.counts().stored() + " rows, but its files hold " + rows);
        }
        String now = Instant.now().toString();
        return new Manifest(
                jobId,
                now,
                job.left(),
                job.right(),
                job.options(),
                report.counts().result(),
                files.stream().map(DataFile::asListed).toList(),
                report,
                REVISION);
    }

    public static Manifest fromJson(byte[] json) throws IOException {
        return JSON.readValue(json, StoredManifest.class).live();
    }

    public byte[] toJson() throws IOException {
        return writer().writeValueAsBytes(StoredManifest.of(this));
    }

    /** The JSON writer. The first call in a process is slow, so a job makes it in the background while tasks run. */
    static ObjectWriter writer() {
        return JSON.writerFor(StoredManifest.class).withDefaultPrettyPrinter();
    }

    public long bytes() {
        return files.stream().mapToLong(DataFile::bytes).sum();
    }

    public long storedRows() {
        return report.counts().stored();
    }

    public boolean packed() {
        return !files(FileKind.FLAT).isEmpty();
    }

    public boolean partitioned() {
        return files.stream().anyMatch(DataFile::isInFolder);
    }

    public List<DataFile> files(FileKind kind) {
        return files.stream().filter(file -> kind.matches(file.baseName())).toList();
    }

    public Manifest withFiles(List<DataFile> others) {
        return new Manifest(jobId, committedAt, left, right, options, rows, others, report, revision);
    }

    Manifest withReport(JoinReport other) {
        return new Manifest(jobId, committedAt, left, right, options, rows, files, other, revision);
    }

    public Manifest withInputs(InputDescription otherLeft, InputDescription otherRight) {
        return new Manifest(jobId, committedAt, otherLeft, otherRight, options, rows, files, report, revision);
    }

    /**
     * Whether the fields agree. A file that is listed twice or not at all would change the rows.
     */
    boolean isValid() {
        return files.stream().allMatch(PartitionFolders::contain)
                && Stream.of(FileKind.values())
                                .flatMap(kind -> files(kind).stream())
                                .map(DataFile::name)
                                .distinct()
                                .count()
                        == files.size()
                && files(FileKind.LEFT_CHUNKS).isEmpty() != packed()
                && files(FileKind.RIGHT_CHUNKS).isEmpty() != packed()
                && files.stream().mapToLong(DataFile::rows).sum() == storedRows()
                && rows.equals(report.counts().result());
    }

    public JobDescription job() {
        return new JobDescription(left, right, options);
    }
}
