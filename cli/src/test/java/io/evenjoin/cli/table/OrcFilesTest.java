package io.evenjoin.cli.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.error.ErrorCode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.IntWritable;
import org.apache.orc.OrcFile;
import org.apache.orc.TypeDescription;
import org.apache.orc.mapred.OrcMapredRecordWriter;
import org.apache.orc.mapred.OrcStruct;
import org.junit.jupiter.api.Test;

class OrcFilesTest extends InputFixture {
    /** An emoji comes after this letter in UTF-8, and before it in UTF-16. */
    @Test
    void aFilterDoesNotTrustTheBoundsOfText() throws IOException {
        Path table = folder.resolve("t");
        spark.sql("SELECT explode(array('a', '\uFF7E', '\uD83D\uDD25')) v")
                .write()
                .orc(table.toString());

        assertThat(rows(read(table).where("v = '\uFF7E'"))).isEqualTo("[\uFF7E]");
    }

    /** pyarrow wrote the file, with 40 rows for each hour. Its Bloom filter lacks the first hours. */
    @Test
    void aFilterDoesNotTrustABloomFilter() throws Exception {
        Path file =
                Path.of(OrcFilesTest.class.getResource("bloom-of-pyarrow.orc").toURI());

        assertThat(read(file).where("hour = 1").count()).isEqualTo(40);
    }

    @Test
    void theColumnsOfOldHiveKeepTheirNamesBesideNewerFiles() throws IOException {
        write("0.orc", "id:int,tax:int,cost:int", 2, 38, 200);
        write("1.orc", "_col0:int,_col1:int", 1, 100);

        assertThat(rows(read(folder).select("id", "tax", "_col1"))).isEqualTo("[2,38,null][null,null,100]");
    }

    @Test
    void theColumnsOfOldHiveDoNotSwap() throws IOException {
        write("0.orc", "_col0:int,_col2:int", 2, 200);
        write("1.orc", "_col0:int,_col1:int,_col2:int", 1, 19, 100);

        assertThat(rows(read(folder).select("_col0", "_col1", "_col2"))).isEqualTo("[1,19,100][2,null,200]");
    }

    @Test
    void refusesATransactionalTableOfHive() throws IOException {
        write(
                "delta_1_1/0.orc",
                "operation:int,originalTransaction:bigint,bucket:int,rowId:bigint,currentTransaction:bigint,row:struct<k:int>",
                0);

        assertRefused(() -> read(folder), ErrorCode.UNSUPPORTED_FORMAT, "transactional table of Hive");
    }

    @Test
    @KnownBug("orc-last-second-of-1969")
    void keepsTheLastSecondBefore1970() throws IOException {
        Path table = folder.resolve("t");
        spark.sql("SELECT TIMESTAMP '1969-12-31 23:59:59.5Z' t").write().orc(table.toString());

        assertThat(rows(read(table))).isEqualTo("[1969-12-31T23:59:59.500Z]");
    }

    /** This is why no reader can fix that. */
    @Test
    void javasWriterStoresTheSecondsAround1970Alike() throws IOException {
        List<byte[]> files = new ArrayList<>();
        for (int millis : List.of(-500, 500)) {
            Path table = folder.resolve("t" + millis);
            spark.sql("SELECT timestamp_millis(col) t FROM explode(array(-5000, " + millis + ", 5000))")
                    .write()
                    .orc(table.toString());
            try (DirectoryStream<Path> parts = Files.newDirectoryStream(table, "part-*")) {
                files.add(Files.readAllBytes(parts.iterator().next()));
            }
        }
        assertThat(files.get(0)).isEqualTo(files.get(1));
    }

    private void write(String name, String columns, int... values) throws IOException {
        TypeDescription schema = TypeDescription.fromString("struct<" + columns + ">");
        OrcStruct row = new OrcStruct(schema);
        for (int i = 0; i < values.length; i++) {
            row.setFieldValue(i, new IntWritable(values[i]));
        }
        OrcMapredRecordWriter<OrcStruct> writer = new OrcMapredRecordWriter<>(OrcFile.createWriter(
                new org.apache.hadoop.fs.Path(place(name).toUri()),
                OrcFile.writerOptions(new Configuration()).setSchema(schema)));
        writer.write(null, row);
        writer.close(null);
    }
}
