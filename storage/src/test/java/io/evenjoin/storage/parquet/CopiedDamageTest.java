package io.evenjoin.storage.parquet;

import static io.evenjoin.core.batch.Side.LEFT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ListedRows;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.result.CopyPolicy.Mode;
import io.evenjoin.core.result.PartnerRows;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.StoredPairs;
import io.evenjoin.storage.nested.LeafPath;
import io.evenjoin.storage.nested.LeafPath.Step;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.InputParquetFile;
import io.evenjoin.storage.scan.RowRange;
import io.evenjoin.storage.scan.ScanColumn;
import io.evenjoin.storage.scan.ScanColumn.Kind;
import io.evenjoin.storage.scan.SplitReader;
import io.evenjoin.storage.scan.StoredRanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whichever byte of a file is damaged, copying and thinning fail if decoding does, and otherwise fail or give the same rows. */
@Tag("exhaustive")
class CopiedDamageTest {
    /** How many of each byte's bits are flipped, one at a time. */
    private static final int BITS = Integer.getInteger("bits", 1);

    private static final Configuration HADOOP = new Configuration();
    private static final int ROWS = 24;
    private static final MessageType SCHEMA = MessageTypeParser.parseMessageType("""
            message m {
              optional int64 id;
              optional binary text (STRING);
              optional group tags (LIST) { repeated group list { optional binary element (STRING); } }
              optional group place { optional boolean flag; }
            }""");
    private static final List<ScanColumn> COLUMNS = List.of(
            new ScanColumn("id", Kind.BIGINT),
            new ScanColumn("text", Kind.STRING),
            new ScanColumn("tags", Kind.STRING).at(LeafPath.TOP.then(Step.ELEMENT)),
            new ScanColumn("place", Kind.BOOLEAN).at(LeafPath.TOP.then(Step.field("flag"))),
            new ScanColumn("place", Kind.INT).at(LeafPath.TOP.presence()));
    private static final ResultLayout LAYOUT = new ResultLayout(
                    SCHEMA,
                    Map.of(),
                    List.of(
                            new ResultField.Flat(new ResultColumn(LEFT, 0)),
                            new ResultField.Flat(new ResultColumn(LEFT, 1)),
                            new ResultField.Leaves(new ResultColumn(LEFT, 2), List.of(-1)),
                            new ResultField.Leaves(new ResultColumn(LEFT, 3), List.of(1))))
            .with(Mode.ALWAYS);

    @TempDir
    Path folder;

    /** Those that the latest write has opened. */
    private final List<SplitReader> readers = new ArrayList<>();

    private final BitSet absent = new BitSet();

    @ParameterizedTest
    @CsvSource({
        "UNCOMPRESSED, true, false",
        "SNAPPY, false, false",
        "ZSTD, true, false",
        "SNAPPY, true, true",
    })
    void smallPages(CompressionCodecName codec, boolean dictionaries, boolean checksums) throws IOException {
        Path input = input(codec, dictionaries, checksums, ROWS / 2, "text");

        assertEachFlip(input, (int) Files.size(input));
    }

    @ParameterizedTest
    @CsvSource({"UNCOMPRESSED, true", "SNAPPY, false"})
    void smallPagesWithoutSomeRows(CompressionCodecName codec, boolean dictionaries) throws IOException {
        Path input = input(codec, dictionaries, false, ROWS / 2, "text");
        absent.set(2, 4);
        absent.set(ROWS - 3);
        assertEachFlip(input, (int) Files.size(input));
    }

    @Test
    void aPageThatIsDecompressedInPieces() throws IOException {
        Path input = input(CompressionCodecName.ZSTD, false, false, ROWS, "x".repeat(450_000));

        assertEachFlip(input, 200);
    }

    private void assertEachFlip(Path input, int bytes) throws IOException {
        byte[] intact = Files.readAllBytes(input);

        List<Long> intactRows = values(input, ROWS, absent);
        assertThat(write(input, true).map(this::values)).contains(intactRows);
        assertThat(readers).as("readers of a copied file").isEmpty();
        List<String> flaws = new ArrayList<>();
        int refused = 0;
        for (int flip = 0; flip < bytes * BITS; flip++) {
            byte[] damaged = intact.clone();
            damaged[flip / BITS] ^= (byte) (1 << flip % Byte.SIZE);
            Files.write(input, damaged);
            if (isOffered(input)) {
                Optional<List<Long>> decoded = write(input, false).map(this::values);
                refused += decoded.isEmpty() ? 1 : 0;
                Optional<Path> copy = write(input, true);
                // As in a selective read, nobody looks at the id of a row that is left out.
                Optional<List<Long>> right =
                        decoded.or(() -> Optional.of(intactRows).filter(any -> !absent.isEmpty()));
                if (copy.isPresent() && (right.isEmpty() || !right.get().equals(values(copy.get())))) {
                    flaws.add("byte " + flip / BITS + (decoded.isEmpty() ? " was passed on" : " gave other rows"));
                }
            }
        }
        assertThat(flaws)
                .as("%d flaws, where decoding refused %d", flaws.size(), refused)
                .isEmpty();
        assertThat(refused).isGreaterThan(bytes / 10);
    }

    /** Whether the footer passes the checks by which a scan is planned. */
    private static boolean isOffered(Path input) {
        try {
            return InputParquetFile.inspect(
                            ranges(input).get(0).file(),
                            HADOOP,
                            footer -> Optional.of(COLUMNS.stream().allMatch(footer::canRead)))
                    .orElse(false);
        } catch (EvenJoinException refused) {
            return false;
        }
    }

    /** Returns the result, or nothing if the input was refused by name. */
    private Optional<Path> write(Path input, boolean copies) {
        Path result = folder.resolve("result");
        readers.clear();
        StoredPairs pairs = paddedRows(input);
        try (ResultWriter writer =
                new ResultWriter(LAYOUT, () -> new NewFile("result", Files.newOutputStream(result)))) {
            if (copies) {
                writer.accept(pairs);
            } else {
                pairs.expand(pairs.present(), writer::accept);
            }
            assertThat(writer.finish()).hasSize(1);
            return Optional.of(result);
        } catch (EvenJoinException refused) {
            assertThat(refused).hasMessageContaining(input.toString());
            return Optional.empty();
        } finally {
            readers.forEach(SplitReader::close);
        }
    }

    private StoredPairs paddedRows(Path input) {
        StoredRows stored = new StoredRows(
                new StoredRanges(ranges(input), COLUMNS, 1 << 20, HADOOP), List.of(0, 1, 2, 3, 4), (wanted, rows) -> {
                    readers.add(
                            0,
                            reader(
                                    ranges(input),
                                    wanted.stream().map(COLUMNS::get).toList()));
                    BatchSource source = () -> readers.get(0);
                    return source.select(new ListedRows(rows));
                });
        BitSet present = new BitSet();
        present.set(0, ROWS);
        present.andNot(absent);
        int[] partnerOf = new int[ROWS];
        Arrays.fill(partnerOf, RowPairs.PADDING);
        PartnerRows none = new PartnerRows((ids, from, to) -> new Batch(to - from, List.of()), id -> 0, ROWS, 1000);
        return new StoredPairs(LEFT, stored, present, none, partnerOf, 0);
    }

    private static List<RowRange> ranges(Path file) {
        return List.of(new RowRange(new InputFile(file.toUri(), file.toFile().length()), ROWS, 0, ROWS));
    }

    private static SplitReader reader(List<RowRange> ranges, List<ScanColumn> columns) {
        return new SplitReader(ranges, columns, new SplitReader.Limits(ROWS, 1 << 20), HADOOP);
    }

    /** Those of a result. */
    private List<Long> values(Path file) {
        return values(file, ROWS - absent.cardinality(), new BitSet());
    }

    private static List<Long> values(Path file, int rows, BitSet leftOut) {
        List<List<Long>> values = new ArrayList<>();
        RowRange all = new RowRange(new InputFile(file.toUri(), file.toFile().length()), rows, 0, rows);
        try (SplitReader reader = reader(List.of(all), COLUMNS)) {
            reader.forEachRemaining(batch -> IntStream.range(0, batch.rows())
                    .forEach(row -> values.add(batch.columns().stream()
                            .map(column -> value(column, row))
                            .toList())));
        }
        return IntStream.range(0, rows)
                .filter(row -> !leftOut.get(row))
                .mapToObj(values::get)
                .flatMap(List::stream)
                .toList();
    }

    private static Long value(Column column, int row) {
        if (column.isNull(row)) {
            return null;
        }
        return column instanceof BytesColumn text
                ? new String(text.bytes(), text.offsets()[row], text.length(row), ISO_8859_1).hashCode()
                : ((LongColumn) column).values()[row];
    }

    private Path input(CompressionCodecName codec, boolean dictionaries, boolean checksums, int pageRows, String text)
            throws IOException {
        Path file = folder.resolve("written");
        try (ParquetWriter<Group> writer = ExampleParquetWriter.builder(new org.apache.hadoop.fs.Path(file.toUri()))
                .withConf(HADOOP)
                .withType(SCHEMA)
                .withCompressionCodec(codec)
                .withDictionaryEncoding(dictionaries)
                .withPageWriteChecksumEnabled(checksums)
                .withMinRowCountForPageSizeCheck(1)
                .withPageSize(64 << 20)
                .withPageRowCountLimit(pageRows)
                .build()) {
            for (int id = 0; id < ROWS; id++) {
                Group row = new SimpleGroup(SCHEMA).append("id", id * 31L);
                if (id % 9 != 4) {
                    row.append("text", text + id % 5);
                    Group tags = row.addGroup("tags");
                    IntStream.range(0, id % 4)
                            .forEach(tag -> tags.addGroup("list").append("element", "tag" + tag));
                    Group place = row.addGroup("place");
                    if (id % 5 > 0) {
                        place.append("flag", id % 3 == 0);
                    }
                }
                writer.write(row);
            }
        }
        // This leaves Hadoop's file of checksums behind, which would find all damage by itself.
        return Files.move(file, folder.resolve("input"));
    }
}
