package io.evenjoin.storage.commit;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/**
 * What a committed result is and how it came about. It is published with the data, as {@value #FILE_NAME}.
 *
 * @param committedAt an ISO 8601 instant, just before the commit
 * @param options those that decide the result, in the order given
 * @param rows those of the join, which a packed result need not store one by one
 * @param files exactly the result's files
 */
public record Manifest(
        String jobId,
        String committedAt,
        Input left,
        Input right,
        Map<String, String> options,
        BigInteger rows,
        List<DataFile> files,
        JoinReport report) {
    public static final String FILE_NAME = "_manifest.json";

    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    /** Throws {@link ErrorCode#MISSING_INPUT} if the folder holds no committed result. */
    public static Manifest read(Configuration hadoop, Path resultDir) {
        return Destination.of(hadoop, resultDir.toString())
                .manifest()
                .orElseThrow(() -> new EvenJoinException(
                        ErrorCode.MISSING_INPUT,
                        resultDir + " is not a committed result: it has no readable " + FILE_NAME + ".",
                        "Give the folder that a join's --out named."));
    }

    static Manifest fromJson(byte[] json) throws IOException {
        return JSON.readValue(json, Manifest.class);
    }

    byte[] toJson() throws IOException {
        return writer().writeValueAsBytes(this);
    }

    /** The first call in a process inspects the records' classes, which a job gets done while its tasks run. */
    static ObjectWriter writer() {
        return JSON.writerFor(Manifest.class).withDefaultPrettyPrinter();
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

    public List<DataFile> files(FileKind kind) {
        return files.stream().filter(file -> kind.matches(file.name())).toList();
    }

    Job job() {
        return new Job(left, right, options);
    }
}
