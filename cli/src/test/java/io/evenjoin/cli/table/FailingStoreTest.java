package io.evenjoin.cli.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.storage.definition.ReadOptions;
import java.io.EOFException;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSInputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.security.authorize.AuthorizationException;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sound file is not called corrupt when its store or key server fails. */
class FailingStoreTest extends InputFixture {
    private static final AtomicInteger FAILURES_LEFT = new AtomicInteger();
    private static volatile String trouble;

    /** A store whose client is in no package that evenjoin knows. */
    public static final class Bucket extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("oss:///");
        }

        @Override
        public FSDataInputStream open(Path file, int bufferBytes) throws IOException {
            return new FSDataInputStream(new Download(super.open(file, bufferBytes)));
        }
    }

    private static final class Download extends FSInputStream {
        private final FSDataInputStream file;

        Download(FSDataInputStream file) {
            this.file = file;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            if (FAILURES_LEFT.getAndDecrement() > 0) {
                throw switch (trouble) {
                    case "connection closed" -> new EOFException(trouble);
                    case "may not decrypt" -> new AuthorizationException(trouble);
                    default -> new IOException(trouble);
                };
            }
            return file.read(target, offset, length);
        }

        @Override
        public void seek(long position) throws IOException {
            file.seek(position);
        }

        @Override
        public long getPos() throws IOException {
            return file.getPos();
        }

        @Override
        public boolean seekToNewSource(long position) {
            return false;
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }

    @BeforeEach
    void mendTheStore() {
        spark.sparkContext().hadoopConfiguration().set("fs.oss.impl", Bucket.class.getName());
        FAILURES_LEFT.set(0);
    }

    @ParameterizedTest
    @CsvSource({
        "parquet, slow down, JOB_FAILED",
        "parquet, connection closed, JOB_FAILED",
        "parquet, may not decrypt, MISSING_INPUT",
        "orc, slow down, JOB_FAILED",
        "orc, connection closed, JOB_FAILED",
        "csv, connection closed, JOB_FAILED",
        "json, slow down, JOB_FAILED",
        "json, may not decrypt, MISSING_INPUT"
    })
    void theErrorIsTheStoresOwn(String format, String failure, ErrorCode code) throws IOException {
        write(format);
        Dataset<Row> opened = open(format);

        fail(failure, Integer.MAX_VALUE);

        assertFails(() -> open(format), code);
        assertFails(opened::collectAsList, code);
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "orc", "csv", "json"})
    void oneLostConnectionDoesNotFailTheOpening(String format) throws IOException {
        write(format);

        fail("connection closed", 1);

        assertThat(rows(open(format))).isEqualTo("[0][1][2]");
    }

    private static void fail(String failure, int times) {
        trouble = failure;
        FAILURES_LEFT.set(times);
    }

    private static void assertFails(ThrowingCallable reading, ErrorCode code) {
        assertThatThrownBy(reading).satisfies(thrown -> {
            EvenJoinException error = JobFailures.of(thrown);
            // A positioned read of Hadoop's replaces the client's EOFException with its own.
            assertThat(error.problem()).containsAnyOf(trouble, "EOFException");
            assertThat(error.code()).isEqualTo(code);
        });
    }

    private void write(String format) {
        spark.range(0, 3, 1, 1).write().format(format).option("header", true).save(folder + "/t");
    }

    private Dataset<Row> open(String format) throws IOException {
        InputTable.Source source =
                new InputTable.Source("oss://" + folder + "/t", new ReadOptions(Map.of("format", format)));
        return InputTable.open(spark.sparkContext().hadoopConfiguration(), source)
                .read(spark);
    }
}
