package io.evenjoin.storage.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.scan.FileCorruptor.Damage;
import io.evenjoin.storage.scan.ScanColumn.Kind;
import io.evenjoin.storage.scan.Splits.FileRows;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetReader;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.example.GroupReadSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A corrupt file is refused, left to Spark or read correctly, in little time and memory. Values may differ only where
 * no reader could tell: in a file without checksums, or if the damage made another valid file.
 * {@code -Dseed=N -Dcases=N} runs other cases.
 */
class CorruptFilesTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final int CASES = Integer.getInteger("cases", 3000);
    private static final int CASES_PER_FILE = 100;
    private static final int ROWS = 300;
    private static final long MAX_ALLOCATED_BYTES = 64 << 20;
    private static final long MAX_CPU_NANOS = 2_000_000_000;
    private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final MessageType SCHEMA = MessageTypeParser.parseMessageType("""
            message m { required int64 id; optional binary text (STRING); optional int32 small; required boolean flag; }""");
    private static final List<ScanColumn> COLUMNS = List.of(
            new ScanColumn("id", Kind.BIGINT),
            new ScanColumn("text", Kind.STRING),
            new ScanColumn("small", Kind.INT),
            new ScanColumn("flag", Kind.BOOLEAN));
    private static final List<String> EXPECTED = IntStream.range(0, ROWS)
            .mapToObj(id -> List.of("" + id * 31L, "" + text(id), "" + small(id), id % 3 == 0 ? "1" : "0"))
            .map(List::toString)
            .toList();

    private final Configuration hadoop = new Configuration();
    private final Map<String, Integer> outcomes = new TreeMap<>();
    private final Map<String, String> flaws = new TreeMap<>();

    @TempDir
    private Path scratch;

    @Test
    void everyDamagedFileIsRefusedOrReadRight() throws Exception {
        Random random = new Random(SEED);
        for (int first = 0; first < CASES; first += CASES_PER_FILE) {
            boolean checksums = random.nextInt(4) > 0;
            byte[] intact = write(random, checksums);
            assertThat(read(2)).contains(EXPECTED);
            for (int number = first; number < first + CASES_PER_FILE; number++) {
                Damage damage = Damage.values()[number % Damage.values().length];
                FileCorruptor corruptor = new FileCorruptor(random, intact);
                Files.write(file(), corruptor.corrupt(damage));
                String outcome = measuredOutcome(1 + random.nextInt(4), checksums);
                outcomes.merge(outcome, 1, Integer::sum);
                if (outcome.startsWith("FLAW")) {
                    flaws.putIfAbsent(outcome + " " + damage + corruptor.forgery(), "case " + number + "\n");
                }
            }
        }
        System.out.println("Damaged files, seed " + SEED + ": " + outcomes);
        assertThat(flaws).isEmpty();
    }

    private String measuredOutcome(int tasks, boolean checksums) throws IOException {
        long bytesBefore = THREAD.getCurrentThreadAllocatedBytes();
        long nanosBefore = THREAD.getCurrentThreadCpuTime();
        String outcome = outcome(tasks, checksums);
        if (THREAD.getCurrentThreadAllocatedBytes() - bytesBefore > MAX_ALLOCATED_BYTES) {
            return "FLAW: huge allocation";
        }
        return THREAD.getCurrentThreadCpuTime() - nanosBefore > MAX_CPU_NANOS ? "FLAW: slow" : outcome;
    }

    private String outcome(int tasks, boolean checksums) throws IOException {
        try {
            return read(tasks).map(rows -> judge(rows, checksums)).orElse("declined");
        } catch (EvenJoinException error) {
            boolean clear =
                    error.code() == ErrorCode.CORRUPT_INPUT && error.problem().contains(file().toString());
            return clear ? "refused" : "FLAW: " + error.code();
        } catch (RuntimeException | VirtualMachineError raw) {
            return "FLAW: " + raw.getClass();
        }
    }

    private String judge(List<String> rows, boolean checksums) {
        if (rows.equals(EXPECTED)) {
            return "right";
        }
        if (rows.size() != ROWS) {
            return "FLAW: wrong count";
        }
        if (!checksums) {
            return "other values, without checksums";
        }
        return rows.equals(readWithParquetsOwnReader()) ? "another valid file" : "FLAW: wrong values";
    }

    private List<String> readWithParquetsOwnReader() {
        List<String> rows = new ArrayList<>();
        org.apache.hadoop.fs.Path path = new org.apache.hadoop.fs.Path(file().toUri());
        try (ParquetReader<Group> reader = ParquetReader.builder(new GroupReadSupport(), path)
                .withConf(hadoop)
                .build()) {
            for (Group row = reader.read(); row != null; row = reader.read()) {
                rows.add(show(row));
            }
            return rows;
        } catch (IOException | RuntimeException refused) {
            return List.of();
        }
    }

    private static String show(Group row) {
        return IntStream.range(0, COLUMNS.size())
                .mapToObj(field -> row.getFieldRepetitionCount(field) == 0 ? "null" : row.getValueToString(field, 0))
                .map(value -> Map.of("true", "1", "false", "0").getOrDefault(value, value))
                .toList()
                .toString();
    }

    /** Empty if the file is left to Spark's reader. */
    private Optional<List<String>> read(int tasks) throws IOException {
        InputFile input = new InputFile(file().toUri(), Files.size(file()));
        return InputParquetFile.inspect(
                        input,
                        hadoop,
                        footer -> Optional.of(new FileRows(input, footer.rowGroupRows()))
                                .filter(rows -> COLUMNS.stream().allMatch(footer::canRead)))
                .map(file -> Splits.even(List.of(file), tasks).stream()
                        .flatMap(split -> read(split).stream())
                        .toList());
    }

    private List<String> read(List<RowRange> split) {
        List<String> rows = new ArrayList<>();
        try (SplitReader reader = new SplitReader(split, COLUMNS, new SplitReader.Limits(64, 1 << 20), hadoop)) {
            while (reader.hasNext() && rows.size() <= ROWS) {
                Batch batch = reader.next();
                IntStream.range(0, batch.rows())
                        .mapToObj(row -> batch.columns().stream().map(column -> show(column, row)))
                        .forEach(values -> rows.add(values.toList().toString()));
            }
        }
        return rows;
    }

    private static String show(Column column, int row) {
        if (column.isNull(row)) {
            return "null";
        }
        return column instanceof BytesColumn text
                ? new String(text.bytes(), text.offsets()[row], text.length(row), UTF_8)
                : Long.toString(((LongColumn) column).values()[row]);
    }

    private byte[] write(Random random, boolean checksums) throws IOException {
        List<String> codecs = List.of("UNCOMPRESSED", "SNAPPY", "ZSTD", "GZIP", "LZ4_RAW");
        try (ParquetWriter<Group> writer = ExampleParquetWriter.builder(new LocalOutputFile(file()))
                .withConf(hadoop)
                .withType(SCHEMA)
                .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
                .withWriterVersion(WriterVersion.values()[random.nextInt(2)])
                .withCompressionCodec(CompressionCodecName.valueOf(codecs.get(random.nextInt(codecs.size()))))
                .withDictionaryEncoding(random.nextBoolean())
                .withPageWriteChecksumEnabled(checksums)
                .withMinRowCountForPageSizeCheck(1)
                .withPageRowCountLimit(50)
                .withRowGroupRowCountLimit(170)
                .build()) {
            for (int id = 0; id < ROWS; id++) {
                Group row = new SimpleGroup(SCHEMA).append("id", id * 31L).append("flag", id % 3 == 0);
                Optional.ofNullable(text(id)).ifPresent(text -> row.append("text", text));
                Optional.ofNullable(small(id)).ifPresent(small -> row.append("small", small));
                writer.write(row);
            }
        }
        return Files.readAllBytes(file());
    }

    private static String text(int id) {
        return id % 9 == 0 ? null : "text " + id % 20;
    }

    private static Integer small(int id) {
        return id % 70 == 5 ? null : id % 7 - 3;
    }

    private Path file() {
        return scratch.resolve("table.parquet");
    }
}
