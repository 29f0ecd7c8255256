package io.evenjoin.cli.table;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An intact file is never called damaged. */
class UnsupportedInputTest {
    private Workspace work;

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        work = new Workspace(folder).tables("SELECT 1 k, TIMESTAMP_NS '2027-01-04' novel", "SELECT 1 k");
    }

    @Test
    void namesAnotherFormat() throws Exception {
        Files.writeString(work.path("right/2.avro"), "Obj\1 and so on");
        work.join("--on=k").failed(2, "UNSUPPORTED_FORMAT", "2.avro is not Parquet");

        Files.move(work.path("right/2.avro"), work.path("right/2.csv"));
        work.join("--on=k").failed(2, "UNSUPPORTED_FORMAT", "1.parquet and ", "2.csv have different formats");
    }

    @Test
    void namesAColumnOfANewerType() throws Exception {
        // The member 8 of Thrift's union LogicalType becomes the member 63.
        patch("left", "novel\154\214", "novel\154\014\176");

        work.join("--on=k").failed(2, "UNREADABLE_COLUMN", "The type of the column 'novel' of ", "left/1.parquet");
    }

    @Test
    void namesAColumnOfANewerCodec() throws Exception {
        patch("right", "\1k\025\2", "\1k\025\176");

        work.join("--on=k").failed(2, "UNREADABLE_COLUMN", "The codec of the column 'k' of ", "right/1.parquet");
    }

    @Test
    void namesANewerEncoding() throws Exception {
        // The header of a data page with one value.
        patch("right", "\054\025\2\025\0", "\054\025\2\025\176");

        work.join("--on=k").failed(2, "UNREADABLE_COLUMN", "The encoding of ", "right/1.parquet");
        Run.of("sql", "--table=t=" + work.path("right"), "--master=local[2]", "FROM t SELECT k")
                .failed(2, "UNREADABLE_COLUMN", "The encoding of ", "right/1.parquet");
    }

    /** Only the footer may grow. */
    private void patch(String table, String from, String to) throws IOException {
        Path file = work.path(table + "/1.parquet");
        String stored = Files.readString(file, ISO_8859_1);
        assertThat(stored).containsOnlyOnce(from);
        ByteBuffer bytes =
                ByteBuffer.wrap(stored.replace(from, to).getBytes(ISO_8859_1)).order(LITTLE_ENDIAN);
        int lengthAt = bytes.limit() - 8;
        Files.write(
                file,
                bytes.putInt(lengthAt, bytes.getInt(lengthAt) + to.length() - from.length())
                        .array());
    }
}
