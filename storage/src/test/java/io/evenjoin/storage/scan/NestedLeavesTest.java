package io.evenjoin.storage.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.nested.EntryFormat;
import io.evenjoin.storage.nested.LeafPath;
import io.evenjoin.storage.nested.LeafPath.Step;
import io.evenjoin.storage.scan.FileCorruptor.Damage;
import io.evenjoin.storage.scan.ScanColumn.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.util.HadoopOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The reader's side of nested columns. Random types are compared with Spark's reader in the module spark. */
class NestedLeavesTest {
    private static final MessageType SCHEMA = MessageTypeParser.parseMessageType("""
            message m { required int32 id; optional group s { optional int32 n;
              required group tags (LIST) { repeated group list { optional binary element (STRING); } } } }""");
    private static final LeafPath TAGS = LeafPath.TOP.then(Step.field("tags")).then(Step.ELEMENT);
    private static final EntryFormat FORMAT = new EntryFormat(TAGS.maxRepetition(), TAGS.maxDefinition());
    private static final List<ScanColumn> ID = List.of(new ScanColumn("id", Kind.INT));
    private static final List<ScanColumn> LEAVES = List.of(
            new ScanColumn("s", Kind.INT).at(LeafPath.TOP.presence()),
            new ScanColumn("s", Kind.INT).at(LeafPath.TOP.then(Step.field("n"))),
            new ScanColumn("s", Kind.STRING).at(TAGS));
    private static final SplitReader.Limits LIMITS = new SplitReader.Limits(1024, 1 << 20);

    private final Configuration hadoop = new Configuration();

    @TempDir
    private Path scratch;

    @ParameterizedTest
    @EnumSource
    void readsOnlyTheKeptRowsFromAnyStart(WriterVersion version) throws IOException {
        int rows = 20_000;
        write(version, rows, NestedLeavesTest::tags);
        for (int stride : new int[] {1, 3, 6, 499, 6000}) {
            for (int first : new int[] {0, 1, 999, 12_345}) {
                for (int batchesAtOnce : new int[] {1, 7, Integer.MAX_VALUE}) {
                    List<String> read = new ArrayList<>();
                    try (SplitReader reader = new SplitReader(rowsFrom(first, rows), ID, LEAVES, LIMITS, hadoop)) {
                        LateReads.forEach(
                                reader, id -> id % stride == 0, batchesAtOnce, late -> read.addAll(show(late)));
                    }
                    assertThat(read)
                            .isEqualTo(expected(IntStream.range(first, rows).filter(id -> id % stride == 0)));
                }
            }
        }
    }

    /** The file has one long value, in its dictionary. The rows come to 300 MB, and one of them to 10. */
    @Test
    void holdsLittleMoreThanOneRowOfHugeLists() throws IOException {
        String value = "x".repeat(10_000);
        write(WriterVersion.PARQUET_1_0, 1600, id -> Collections.nCopies(id == 100 ? 1000 : 20, value));
        long entries = 0;
        try (SplitReader reader = new SplitReader(rowsFrom(0, 1600), LEAVES, LIMITS, hadoop)) {
            while (reader.hasNext()) {
                Batch batch = reader.next();
                entries += batch.column(2).sizeBytes(0, batch.rows()) / value.length();
                assertThat(reader.heldBytes()).isLessThan(32 << 20);
            }
        }
        assertThat(entries)
                .isEqualTo(980
                        + 20
                                * IntStream.range(0, 1600)
                                        .filter(id -> id % 11 != 0)
                                        .count());
    }

    @Test
    void aDamagedFileIsRefusedOrHasAllItsRows() throws Exception {
        int rows = 300;
        write(WriterVersion.PARQUET_1_0, rows, NestedLeavesTest::tags);
        byte[] intact = Files.readAllBytes(file());
        Random random = new Random(1);
        int refused = 0;
        for (int number = 0; number < 1000; number++) {
            Files.write(
                    file(),
                    new FileCorruptor(random, intact).corrupt(Damage.values()[number % Damage.values().length]));
            try (SplitReader reader = new SplitReader(rowsFrom(0, rows), LEAVES, LIMITS, hadoop)) {
                if (canRead(LEAVES)) {
                    List<String> read = new ArrayList<>();
                    reader.forEachRemaining(batch -> read.addAll(show(batch)));
                    assertThat(read).hasSize(rows);
                }
            } catch (EvenJoinException error) {
                assertThat(error.code()).isEqualTo(ErrorCode.CORRUPT_INPUT);
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(300);
    }

    @Test
    void leavesOtherShapesToSpark() throws IOException {
        write(WriterVersion.PARQUET_1_0, 1, NestedLeavesTest::tags);
        for (LeafPath path : List.of(
                LeafPath.TOP.then(Step.field("N")),
                LeafPath.TOP.then(Step.field("missing")),
                LeafPath.TOP.then(Step.field("n")).then(Step.ELEMENT),
                LeafPath.TOP.then(Step.field("tags")),
                LeafPath.TOP.then(Step.field("tags")).presence(),
                LeafPath.TOP.then(Step.KEY),
                TAGS)) {
            assertThat(canRead(List.of(new ScanColumn("s", Kind.INT).at(path))))
                    .as("%s", path)
                    .isFalse();
        }
        assertThat(canRead(LEAVES)).isTrue();
    }

    private boolean canRead(List<ScanColumn> columns) throws IOException {
        return InputParquetFile.inspect(
                        input(), hadoop, footer -> Optional.of(columns.stream().allMatch(footer::canRead)))
                .orElse(false);
    }

    private static List<String> tags(int id) {
        return IntStream.range(0, id % 1000 == 998 ? 3000 : id % 4)
                .mapToObj(i -> (id + i) % 5 == 0 ? null : "t".repeat((id + i) % 130))
                .toList();
    }

    private static List<String> expected(IntStream ids) {
        return ids.mapToObj(id -> {
                    String tags = tags(id).stream()
                            .map(tag -> tag == null ? "3:" : "4:" + tag)
                            .collect(joining(" 1/"));
                    String n = id % 7 == 0 ? "null" : "" + id;
                    return id % 11 == 0 ? "0 null 0/0:" : "1 " + n + " 0/" + (tags.isEmpty() ? "2:" : tags);
                })
                .toList();
    }

    /** Each row's presence, number, and entries as {@code repetition/definition:value}. */
    private static List<String> show(Batch batch) {
        BytesColumn tags = (BytesColumn) batch.column(2);
        List<String> rows = new ArrayList<>();
        for (int row = 0; row < batch.rows(); row++) {
            StringBuilder text = new StringBuilder(
                    number(batch, 0, row) + " " + (batch.column(1).isNull(row) ? "null" : "" + number(batch, 1, row)));
            for (int at = tags.offsets()[row]; at < tags.offsets()[row + 1]; ) {
                int header = Byte.toUnsignedInt(tags.bytes()[at]);
                int start = FORMAT.start(header, at);
                at = start + FORMAT.length(header, tags.bytes(), at);
                text.append(" " + FORMAT.repetition(header) + "/" + FORMAT.definition(header) + ":")
                        .append(new String(tags.bytes(), start, at - start, UTF_8));
            }
            rows.add(text.toString());
        }
        return rows;
    }

    private static long number(Batch batch, int column, int row) {
        return ((LongColumn) batch.column(column)).values()[row];
    }

    private void write(WriterVersion version, int rows, IntFunction<List<String>> tagsOf) throws IOException {
        try (ParquetWriter<Group> writer = ExampleParquetWriter.builder(
                        HadoopOutputFile.fromPath(new org.apache.hadoop.fs.Path(file().toUri()), hadoop))
                .withConf(hadoop)
                .withType(SCHEMA)
                .withWriterVersion(version)
                .withPageWriteChecksumEnabled(false)
                .withPageRowCountLimit(100)
                .build()) {
            for (int id = 0; id < rows; id++) {
                Group row = new SimpleGroup(SCHEMA).append("id", id);
                if (id % 11 != 0) {
                    Group struct = row.addGroup("s");
                    Group tags = (id % 7 == 0 ? struct : struct.append("n", id)).addGroup("tags");
                    for (String tag : tagsOf.apply(id)) {
                        Group entry = tags.addGroup("list");
                        Optional.ofNullable(tag).ifPresent(text -> entry.append("element", text));
                    }
                }
                writer.write(row);
            }
        }
        Files.delete(scratch.resolve(".table.parquet.crc"));
    }

    private List<RowRange> rowsFrom(int first, int rows) throws IOException {
        return List.of(new RowRange(input(), rows, first, rows));
    }

    private InputFile input() throws IOException {
        return new InputFile(file().toUri(), Files.size(file()));
    }

    private Path file() {
        return scratch.resolve("table.parquet");
    }
}
