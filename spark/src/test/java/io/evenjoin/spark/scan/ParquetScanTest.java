package io.evenjoin.spark.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.ListedRows;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.RowSelector;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.execution.side.JoinInput.Coverage;
import io.evenjoin.spark.input.PlanInput;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.ValueEncoding;
import java.io.IOException;
import java.io.Serializable;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Our reader against Spark's, value by value, on files from three writers. */
class ParquetScanTest {
    private static final List<String> SPARK_VALUES = List.of(
            "h % 3 = 0",
            "tinyint(h % 128)",
            "smallint(h % 32768)",
            "int(h % 2147483648)",
            "h",
            "id div 700",
            "float(h / 7)",
            "element_at(array(double('NaN'), -0.0D, h / 7D), int(pmod(h, 3)) + 1)",
            "cast(h % 99999 / 100 AS DECIMAL(5, 2))",
            "cast(h % 1000000000000000000 AS DECIMAL(18, 0))",
            "cast(shiftright(h, int(id % 64)) AS DECIMAL(38, 0)) * cast(id AS DECIMAL(4, 0))",
            "date_from_unix_date(int(h % 700000))",
            "timestamp_micros(h % 60000000000000000)",
            "cast(timestamp_micros(h % 60000000000000000) AS TIMESTAMP_NTZ)",
            "concat('device-', h)",
            "repeat('é', int(pmod(h, 40)))",
            "unhex(hex(shiftright(h, int(id % 64))))",
            "cast(NULL AS STRING)",
            "cast(NULL AS INT)");
    private static final List<String> DUCKDB_VALUES = List.of(
            "h % 3 = 0",
            "(h % 128)::TINYINT",
            "(abs(h) % 256)::UTINYINT",
            "(abs(h) % 65536)::USMALLINT",
            "(abs(h) % 4294967296)::UINTEGER",
            "(h % 2147483648)::INTEGER",
            "h",
            "id // 700",
            "(h / 7)::FLOAT",
            "h / 7",
            "(h % 9999 / 100)::DECIMAL(4, 2)",
            "(h % 1000000000000)::DECIMAL(18, 3)",
            "(h >> id % 64)::DECIMAL(30, 4)",
            "DATE '1970-01-01' + (h % 700000)::INTEGER",
            "make_timestamp(h % 60000000000000000)",
            "make_timestamp(h % 60000000000000 * 1000)::TIMESTAMP_MS",
            "make_timestamptz(h % 60000000000000000)",
            "'device-' || h",
            "repeat('é', abs(h) % 40)",
            "h::VARCHAR::BLOB",
            "NULL::VARCHAR");

    private static final Map<BoundReference, ThreadLocal<UnsafeProjection>> OPAQUE = new ConcurrentHashMap<>();

    private static SparkSession root;

    private SparkSession spark;

    @TempDir
    Path scratch;

    @BeforeAll
    static void startSpark() {
        root = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .getOrCreate();
    }

    @AfterAll
    static void stopSpark() {
        root.stop();
    }

    @BeforeEach
    void isolateSettings() {
        spark = root.newSession();
    }

    @ParameterizedTest
    @CsvSource({
        "v1, true,  false, snappy,  INT96,            false",
        "v1, false, false, zstd,    TIMESTAMP_MICROS, true",
        "v1, false, true,  gzip,    TIMESTAMP_MILLIS, false",
        "v2, true,  false, lz4_raw, INT96,            true",
        "v2, false, false, zstd,    TIMESTAMP_MICROS, false",
        "v2, false, true,  none,    TIMESTAMP_MILLIS, true",
        "v2, true,  true,  lz4,     TIMESTAMP_MICROS, false"
    })
    void readsSparksFiles(
            String version,
            boolean dictionary,
            boolean byteStreams,
            String codec,
            String timestamps,
            boolean legacyDecimals) {
        spark.conf().set("spark.sql.parquet.outputTimestampType", timestamps);
        spark.conf().set("spark.sql.parquet.writeLegacyFormat", legacyDecimals);
        // Spark's vectorised reader lacks byte streams before 4.3, and misreads wide decimals in one of these cases.
        spark.conf().set("spark.sql.parquet.enableVectorizedReader", !byteStreams);
        spark.sql("SELECT " + withNulls(SPARK_VALUES)
                        + " FROM (SELECT id, xxhash64(id) AS h FROM range(0, 3000, 1, 2))")
                .write()
                .option("compression", codec)
                .option("parquet.writer.version", version)
                .option("parquet.enable.dictionary", dictionary)
                .option("parquet.enable.bytestreamsplit", byteStreams)
                .option("parquet.block.size", 200_000)
                .option("parquet.page.size", 3000)
                .option("parquet.dictionary.page.size", 3000)
                .parquet(table());
        assertSameRows(spark.read().parquet(table()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COMPRESSION zstd, ROW_GROUP_SIZE 2048",
                "PARQUET_VERSION v2",
                "PARQUET_VERSION v2, DICTIONARY_SIZE_LIMIT 0"
            })
    void readsDuckDbsFiles(String options) throws SQLException {
        String rows = "(SELECT id, (hash(id)::HUGEINT - 9223372036854775807)::BIGINT AS h FROM range(1, 5000) t(id))";
        writeInDuckDb("SELECT " + withNulls(DUCKDB_VALUES) + " FROM " + rows, options);
        // Spark's vectorised reader lacks byte streams before 4.3.
        spark.conf().set("spark.sql.parquet.enableVectorizedReader", false);
        assertSameRows(spark.read().parquet(table()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsParquetJavasFiles(boolean dictionary) throws IOException {
        MessageType schema = MessageTypeParser.parseMessageType("""
                message m {
                  required group skipped { optional int32 a; repeated group b { optional int64 c; } }
                  required int32 id;
                  optional binary narrow (DECIMAL(12, 2));
                  required binary wide (DECIMAL(30, 2));
                  required fixed_len_byte_array(3) fixed;
                  required binary choice (ENUM);
                }""");
        Random random = new Random(1);
        try (ParquetWriter<Group> writer = ExampleParquetWriter.builder(new org.apache.hadoop.fs.Path(table()))
                .withType(schema)
                .withDictionaryEncoding(dictionary)
                .withPageRowCountLimit(300)
                .build()) {
            for (int id = 0; id < 2000; id++) {
                Group row = new SimpleGroup(schema).append("id", id).append("choice", "c" + id % 3);
                row.addGroup("skipped").append("a", id);
                row.append("narrow", bytesOf(BigInteger.valueOf(random.nextInt(70_000) - 35_000)));
                row.append("wide", bytesOf(new BigInteger(id % 90, random).negate()));
                writer.write(row.append("fixed", bytesOf(BigInteger.valueOf(100_000 + id % 50))));
            }
        }
        // Spark's vectorised reader fails on a narrow decimal that is stored as binary.
        spark.conf().set("spark.sql.parquet.enableVectorizedReader", false);
        assertSameRows(spark.read().parquet(table()).drop("skipped"));
    }

    @Test
    void readsManyFootersAtOnce() throws SQLException {
        int files = 100;
        writeInDuckDb("SELECT id % " + files + " AS part, id FROM range(600) t(id)", "PARTITION_BY part");
        assertSameRows(spark.read().option("recursiveFileLookup", true).parquet(table()));
    }

    @Test
    void readsPartitionColumnsFromFolderNames() {
        spark.sql(
                        "SELECT id, nullif(id % 3, 0) AS hour, concat('site ', id % 2, '%') AS site, -id AS n FROM range(900)")
                .write()
                .partitionBy("hour", "site")
                .parquet(table());
        Dataset<Row> table = spark.read().parquet(table());
        assertSameRows(table.select("site", "n", "hour", "id"));
        assertSameRows(table.select("hour"));
        assertSameRows(table.where("hour = 2"));
        assertThat(scanOf(table.select("id", "_metadata.file_name"))).isEmpty();
    }

    @Test
    void readsAnEmptyTable() throws SQLException {
        writeInDuckDb("FROM range(0)", "FORMAT parquet");
        assertSameRows(spark.read().parquet(table()));
    }

    @Test
    void leavesToSparkWhatItMightReadOtherwise() {
        spark.conf().set("spark.sql.parquet.datetimeRebaseModeInWrite", "LEGACY");
        spark.sql("SELECT 1 AS n, 1.5F AS x, array(1) AS list, DATE '1000-01-01' AS day")
                .write()
                .parquet(table());

        assertThat(scanOf(spark.read().schema("n INT").parquet(table()))).isPresent();
        assertThat(scanOf(spark.read()
                        .schema("n INT")
                        .option("ignoreCorruptFiles", true)
                        .parquet(table())))
                .isEmpty();
        assertThat(scanOf(spark.read().parquet(table()).select("n", "_metadata.row_index")))
                .isEmpty();
        for (String column : List.of("day DATE", "list ARRAY<INT>", "x DOUBLE", "N INT", "missing INT", "n STRING")) {
            ParquetScan scan =
                    scanOf(spark.read().schema(column).parquet(table())).orElseThrow();
            assertThat(scan.readsItself(column.substring(0, column.indexOf(' '))))
                    .as(column)
                    .isFalse();
        }
    }

    /** These are Spark 3.5's defaults, under which it refuses an ancient value in a file that is not its own. */
    @Test
    void readsAnotherWritersDatesItselfUnlessSparkWouldRefuseOne() throws SQLException {
        spark.conf().set("spark.sql.parquet.datetimeRebaseModeInRead", "EXCEPTION");
        spark.conf().set("spark.sql.parquet.int96RebaseModeInRead", "EXCEPTION");
        writeInDuckDb("""
                SELECT DATE '1582-10-15' + id::INT AS day, to_timestamp(id) AS instant, NULL::DATE AS never,
                  IF(id = 4000, DATE '1582-10-14', day) AS old_day, IF(id = 4000, '1899-01-01'::TIMESTAMPTZ, instant) AS old_instant
                FROM range(5000) t(id)""", "ROW_GROUP_SIZE 2048");
        Dataset<Row> table = spark.read().parquet(table());

        assertThat(table.columns())
                .filteredOn(scanOf(table).orElseThrow()::readsItself)
                .containsExactly("day", "instant", "never");
        assertSameRows(table.select("day", "instant", "never"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsSparksColumnsInStepInsideRowGroups(boolean vectorised) throws SQLException {
        SparkLine.assumeAtLeast("4.0", "Reading a float as a double");
        writeInDuckDb(
                "SELECT if(id % 7 = 0, NULL, range(id % 5)) AS list, id, id % 2 AS part, id::FLOAT AS widened, {a: repeat('x', if(id % 400 = 0, 700000, 3)), b: id} AS fat FROM range(9000) t(id)",
                "PARTITION_BY part, ROW_GROUP_SIZE 2048");
        spark.conf().set("spark.sql.parquet.enableVectorizedReader", vectorised);
        Dataset<Row> table = spark.read()
                .schema(
                        "list ARRAY<BIGINT>, id BIGINT, widened DOUBLE, fat STRUCT<a: STRING, b: BIGINT>, missing INT, part INT")
                .parquet(table());

        assertSameRows(table, Set.of("id"));
        assertSameRows(table.select("list"), Set.of());
        assertThat(scanOf(table).orElseThrow().sizesByTask(tuning(16, 100)))
                .map(size -> (long) size.rows())
                // Sixteen by the rows, and five more for the partition that has all the fat ones.
                .hasSize(21)
                .allMatch(rows -> rows < 640);
    }

    @ParameterizedTest
    @ValueSource(strings = {"md5(id::VARCHAR)", "repeat('y', 32)"})
    void spreadsTheWideRowsOfADictionaryOverTheTasks(String text) throws SQLException {
        writeInDuckDb(
                "SELECT id, if(id < 2000, repeat(%s, 200), 'x') AS wide FROM range(100000) t(id)".formatted(text),
                "FORMAT parquet");

        List<Volume> tasks = scanOf(spark.read().parquet(table())).orElseThrow().sizesByTask(tuning(8, 100));

        assertThat(tasks.stream().mapToDouble(Volume::bytes).sum()).isBetween(12.8e6, 15e6);
        assertThat(tasks.subList(0, 5))
                .as("those that share the 2,000 wide rows")
                .allMatch(task -> task.rows() < 400);
    }

    /** Only a stored column, in a scan without a filter and without Spark's reader, lets row groups be skipped. */
    @ParameterizedTest
    @CsvSource({
        "word,        id,     true,       true,  6952",
        "upper(word), id,     true,       true,  6952",
        "word,        id,     true,       false, 0",
        "word,        id + 5, true,       true,  0",
        "word,        id,     n % 3 = 0,  true,  0",
        "upper(word), id * 2, word > 'w4', true, 0",
        "missing,     id,     true,       true,  0"
    })
    void selectsAmongTheRowsOfASide(String other, String lead, String filter, boolean statistics, long skipped)
            throws SQLException {
        writeInDuckDb("SELECT id, -id AS n, 'w' || id % 9 AS word FROM range(9000) t(id)", "ROW_GROUP_SIZE 2048");
        spark.conf().set("spark.sql.parquet.filterPushdown", statistics);
        Dataset<Row> side = spark.read()
                .schema("id BIGINT, n BIGINT, word STRING, missing INT")
                .parquet(table())
                .where(filter)
                .selectExpr(other, lead + " AS lead", "n");
        SparkPlan plan = side.queryExecution().sparkPlan();
        StructType schema = side.schema();

        List<ByRange.Outcome> tasks = new PlanInput(plan, Expressions.seq(List.of()))
                .sources(Expressions.list(plan.output()), Map.of(), tuning(2, 100), Coverage.ALL)
                .toJavaRDD()
                .map(ByRange::read)
                .collect();

        assertThat(tasks.stream().flatMap(task -> task.rows().stream()).toList())
                .isNotEmpty()
                .isEqualTo(side.where("lead BETWEEN 3000 AND 4095")
                        .queryExecution()
                        .toRdd()
                        .toJavaRDD()
                        .map(row -> text(row, schema))
                        .collect());
        assertThat(tasks.stream().mapToLong(ByRange.Outcome::skipped).sum()).isEqualTo(skipped);
        assertThat(tasks.stream().mapToLong(ByRange.Outcome::seen).sum()).isEqualTo(side.count() - skipped);
    }

    @Test
    void theInputMetricsCountTheLateColumnsOfTheLastRowGroup() throws SQLException {
        writeInDuckDb("SELECT id, md5(id::VARCHAR) AS text FROM range(9000) t(id)", "COMPRESSION uncompressed");
        Dataset<Row> table = spark.read().parquet(table());
        List<Attribute> columns =
                Expressions.list(table.queryExecution().sparkPlan().output());

        List<Long> bytesRead = scanOf(table)
                .orElseThrow()
                .sources(columns, Map.of(), tuning(1, 100), Coverage.ALL)
                .toJavaRDD()
                .map(source -> {
                    source.select(new ListedRows(BitSet.valueOf(new long[] {1})))
                            .forEachRemaining(batch -> {});
                    return TaskContext.get().taskMetrics().inputMetrics().bytesRead();
                })
                .collect();

        assertThat(bytesRead).isNotEmpty().allMatch(bytes -> bytes > 9000 * 32);
    }

    @Test
    void aSideThatComputesTextIsScannedInShorterTasks() throws SQLException {
        writeInDuckDb("SELECT id, 'w' AS word, {'name': 'w'} AS app FROM range(1000000) t(id)", "ROW_GROUP_SIZE 10240");

        assertThat(Stream.of("true", "id % 3 = 0", "word < 'x'", "app.name < 'x'", "coalesce(word, 'a') < 'x'"))
                .allSatisfy(filter -> assertThat(scanTasksUnder(filter)).isEqualTo(4));
        assertThat(Stream.of("md5(word) < 'x'", "word RLIKE 'w+'", "get_json_object(word, '$.a') IS NULL"))
                .allSatisfy(filter -> assertThat(scanTasksUnder(filter)).isEqualTo(10));
    }

    private int scanTasksUnder(String filter) {
        SparkPlan side =
                spark.read().parquet(table()).where(filter).queryExecution().sparkPlan();
        return new PlanInput(side, Expressions.seq(List.of()))
                .sizesByPartition(tuning(2, 4096))
                .orElseThrow()
                .size();
    }

    private void assertSameRows(Dataset<Row> table) {
        assertSameRows(table, Set.of(fileScanOf(table).requiredSchema().names()));
    }

    /** @param flat the columns that must not be left to Spark */
    private void assertSameRows(Dataset<Row> table, Set<String> flat) {
        StructType schema = table.schema();
        List<String> expected = table.queryExecution()
                .toRdd()
                .toJavaRDD()
                .map(row -> text(row, schema))
                .collect();
        ParquetScan scan = scanOf(table).orElseThrow();
        assertThat(schema.names()).filteredOn(scan::readsItself).hasSameElementsAs(flat);
        List<Attribute> columns =
                Expressions.list(table.queryExecution().sparkPlan().output());
        for (Tuning tuning : List.of(tuning(1, 4096), tuning(7, 100), tuning(2, 1))) {
            Map<Integer, Dictionary> dictionaries = scan.dictionaries(columns, new Key(List.of()), tuning);
            RDD<BatchSource> sources = scan.sources(columns, dictionaries, tuning, Coverage.ALL);
            List<List<String>> byTask =
                    sources.toJavaRDD().map(source -> text(source.all())).collect();
            assertThat(byTask.stream().flatMap(List::stream).sorted().toList())
                    .isEqualTo(expected.stream().sorted().toList());
            int lead = tuning.cores() % columns.size();
            assertThat(sources.toJavaRDD()
                            .map(source -> text(source.select(new ByPosition(lead))))
                            .collect())
                    .isEqualTo(byTask.stream().map(ByPosition::keptOf).toList());
        }
    }

    /** Keeps stretches of no rows, of a few, of half and of all. */
    private static final class ByPosition implements RowSelector {
        private final int leadColumn;
        private int position;

        ByPosition(int leadColumn) {
            this.leadColumn = leadColumn;
        }

        static List<String> keptOf(List<String> rows) {
            return IntStream.range(0, rows.size())
                    .filter(ByPosition::keeps)
                    .mapToObj(rows::get)
                    .toList();
        }

        private static boolean keeps(int position) {
            return Key.reduce(Key.mix(position), 100)
                    < List.of(50, 0, 100, 0, 0, 2).get(position / 170 % 6);
        }

        @Override
        public List<Integer> leadColumns() {
            return List.of(leadColumn);
        }

        @Override
        public int select(Batch lead, int[] kept) {
            int count = 0;
            for (int row = 0; row < lead.rows(); row++) {
                if (keeps(position++)) {
                    kept[count++] = row;
                }
            }
            return count;
        }
    }

    /** Keeps the rows whose second column is from 3,000 to 4,095. */
    private static final class ByRange implements RowSelector {
        private static final Range RANGE = new Range(1, 3000, 4095);

        private long seen;
        private long skipped;

        record Outcome(List<String> rows, long seen, long skipped) implements Serializable {}

        static Outcome read(BatchSource source) {
            ByRange selector = new ByRange();
            return new Outcome(text(source.select(selector)), selector.seen, selector.skipped);
        }

        @Override
        public List<Integer> leadColumns() {
            return List.of(RANGE.column());
        }

        @Override
        public int select(Batch lead, int[] kept) {
            long[] values = ((LongColumn) lead.column(0)).values();
            int count = 0;
            for (int row = 0; row < lead.rows(); row++) {
                if (values[row] >= RANGE.min() && values[row] <= RANGE.max()) {
                    kept[count++] = row;
                }
            }
            seen += lead.rows();
            return count;
        }

        @Override
        public List<Range> ranges() {
            return List.of(RANGE);
        }

        @Override
        public void skipped(long rows) {
            skipped += rows;
        }
    }

    private static Tuning tuning(int cores, int batchRows) {
        return new Tuning(cores, 1 << 20, batchRows, 1, 2, 1);
    }

    private static Optional<ParquetScan> scanOf(Dataset<Row> table) {
        return ParquetScan.of(fileScanOf(table));
    }

    private static FileSourceScanExec fileScanOf(Dataset<Row> table) {
        return (FileSourceScanExec)
                table.queryExecution().sparkPlan().collectLeaves().head();
    }

    /** Each value as it is, with scattered nulls, and with long runs of nulls. */
    private static String withNulls(List<String> values) {
        List<String> columns = new ArrayList<>();
        for (String value : values) {
            for (String present : List.of("true", "h % 5 <> 0", "id % 1500 > 900")) {
                columns.add("CASE WHEN " + present + " THEN " + value + " END AS c" + columns.size());
            }
        }
        return String.join(", ", columns);
    }

    private static String text(InternalRow row, StructType schema) {
        List<Object> values = new ArrayList<>();
        for (int i = 0; i < schema.size(); i++) {
            DataType type = schema.fields()[i].dataType();
            Object value = ValueEncoding.of(type) == ValueEncoding.OPAQUE
                    ? OPAQUE.computeIfAbsent(
                                    new BoundReference(i, type, true),
                                    field -> ThreadLocal.withInitial(() -> Expressions.projection(List.of(field))))
                            .get()
                            .apply(row)
                            .getBytes()
                    : row.get(i, type);
            values.add(row.isNullAt(i) ? null : asInABatch(value));
        }
        return values.toString();
    }

    private static Object asInABatch(Object value) {
        if (value instanceof Decimal decimal) {
            BigInteger unscaled = decimal.toJavaBigDecimal().unscaledValue();
            return decimal.precision() > 18 ? asInABatch(unscaled.toByteArray()) : unscaled;
        } else if (value instanceof UTF8String string) {
            return asInABatch(string.getBytes());
        } else if (value instanceof byte[] bytes) {
            return HexFormat.of().formatHex(bytes);
        } else if (value instanceof Boolean flag) {
            return flag ? 1 : 0;
        } else if (value instanceof Float single) {
            return Float.floatToRawIntBits(single);
        }
        return value instanceof Double number ? Double.doubleToRawLongBits(number) : value;
    }

    private static List<String> text(Iterator<Batch> batches) {
        List<String> rows = new ArrayList<>();
        batches.forEachRemaining(batch -> rows.addAll(text(batch)));
        return rows;
    }

    private static List<String> text(Batch batch) {
        return IntStream.range(0, batch.rows())
                .mapToObj(row -> batch.columns().stream()
                        .map(column -> text(column, row))
                        .toList()
                        .toString())
                .toList();
    }

    private static String text(Column column, int row) {
        if (column instanceof DictionaryColumn encoded) {
            int id = encoded.ids()[row];
            assertThat(id == Dictionary.ABSENT || (encoded.others().length(row) == 0 && !column.isNull(row)))
                    .isTrue();
            return id == Dictionary.ABSENT
                    ? text(encoded.others(), row)
                    : text(encoded.dictionary().entries(), id);
        }
        String value = column instanceof BytesColumn bytes
                ? HexFormat.of().formatHex(bytes.bytes(), bytes.offsets()[row], bytes.offsets()[row + 1])
                : Long.toString(((LongColumn) column).values()[row]);
        if (column.isNull(row)) {
            assertThat(value).isIn("", "0");
        }
        return column.isNull(row) ? "null" : value;
    }

    private static Binary bytesOf(BigInteger number) {
        return Binary.fromConstantByteArray(number.toByteArray());
    }

    private void writeInDuckDb(String query, String options) throws SQLException {
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (" + query + ") TO '" + table() + "' (" + options + ")");
        }
    }

    private String table() {
        return scratch.resolve("table.parquet").toString();
    }
}
