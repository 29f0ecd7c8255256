package io.evenjoin.iceberg;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.KnownBug;
import io.evenjoin.iceberg.catalog.Tables;
import io.evenjoin.iceberg.read.ParquetExport;
import io.evenjoin.iceberg.read.PinnedTable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.util.Utf8;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericDataUtil;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.encryption.EncryptedFiles;
import org.apache.iceberg.encryption.EncryptedOutputFile;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of Iceberg's types, in each form that a table may hold it in: as a job reads it, and as verify's copy has it. */
class StoredFormsTest {
    private static final String NAME = "ads.forms";
    private static final String HIGH_UUID = "f0000000-0000-0000-0000-000000000001";

    /** A type, a value in the specification's JSON, and that value as Spark shows it. */
    private record Sample(String typeName, String json, String shown) {
        Type type() {
            return Types.fromPrimitiveString(typeName);
        }

        String column() {
            return typeName.replaceAll("\\W", "") + "_value";
        }

        Object value() {
            return SingleValueParser.fromJson(type(), json.replace('\'', '"'));
        }
    }

    private static final List<Sample> SAMPLES = List.of(
            new Sample("boolean", "true", "true"),
            new Sample("int", "-7", "-7"),
            new Sample("long", "-8", "-8"),
            new Sample("float", "1.5", "1.5"),
            new Sample("double", "2.5", "2.5"),
            new Sample("decimal(9,2)", "'-1.50'", "-1.50"),
            new Sample("decimal(30,2)", "'-2.50'", "-2.50"),
            new Sample("date", "'1969-12-31'", "1969-12-31"),
            new Sample("time", "'23:59:59.999999'", "23:59:59.999999"),
            new Sample("timestamp", "'1969-12-31T23:59:59.999999'", "1969-12-31 23:59:59.999999"),
            new Sample("timestamptz", "'1969-12-31T23:59:59.999999+00:00'", "-1"),
            new Sample("string", "'caf\u00e9'", "caf\u00e9"),
            new Sample("uuid", "'" + HIGH_UUID + "'", HIGH_UUID),
            new Sample("fixed[2]", "'00FF'", "00FF"),
            new Sample("binary", "'FF00'", "FF00"));

    @TempDir
    Path folder;

    private Warehouse warehouse;
    private Table table;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            uuid          | fixed_len_byte_array(16) @                | f0000000000000000000000000000001 | f0000000-0000-0000-0000-000000000001
            uuid          | fixed_len_byte_array(16) @ (UUID)         | f0000000000000000000000000000001 | f0000000-0000-0000-0000-000000000001
            fixed[16]     | fixed_len_byte_array(16) @ (UUID)         | f0000000000000000000000000000001 | F0000000000000000000000000000001
            binary        | fixed_len_byte_array(2) @                 | 00ff                             | 00FF
            binary        | binary @ (STRING)                         | 00ff                             | 00FF
            string        | binary @                                  | 6162                             | ab
            string        | binary @ (ENUM)                           | 6162                             | ab
            int           | int32 @ (INTEGER(16,false))               | 65535                            | 65535
            long          | int32 @                                   | -7                               | -7
            long          | int32 @ (INTEGER(32,false))               | -1                               | 4294967295
            double        | float @                                   | 0.1                              | 0.10000000149011612
            decimal(30,2) | int32 @ (DECIMAL(9,2))                    | -150                             | -1.50
            decimal(30,2) | int64 @ (DECIMAL(18,2))                   | -150                             | -1.50
            decimal(9,2)  | fixed_len_byte_array(2) @ (DECIMAL(4,2))  | ff6a                             | -1.50
            decimal(9,2)  | binary @ (DECIMAL(4,1))                   | f1                               | -1.50
            timestamp     | int32 @ (DATE)                            | -1                               | 1969-12-31 00:00:00
            timestamp     | int64 @ (TIMESTAMP(MILLIS,true))          | -1                               | 1969-12-31 23:59:59.999
            timestamp     | int96 @                                   | e8030000000000008c3d2500         | 1970-01-01 00:00:00.000001
            timestamptz   | int96 @                                   | e8030000000000008c3d2500         | 1
            timestamptz   | int64 @ (TIMESTAMP(MICROS,false))         | -1                               | -1
            timestamptz   | int64 @ (TIMESTAMP(NANOS,true))           | -1500                            | -2
            """)
    void aParquetFormHasItsValueAtAnyDepth(String type, String form, String stored, String shown) throws IOException {
        importFile(type, form, stored);

        assertRows(
                Stream.of("v", "s.v", "l[0]", "map_keys(m)[0]", "map_values(m)[0]")
                        .map(value -> show(type, value)),
                String.join(" ", shown, shown, shown, shown, shown));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            uuid         | fixed_len_byte_array(2) @ | 00ff
            string       | fixed_len_byte_array(2) @ | 6162
            string       | int32 @                   | 7
            int          | int64 @                   | 4294967296
            decimal(9,1) | int32 @ (DECIMAL(9,2))    | 155
            timestamp    | int64 @                   | 7
            """)
    void anyOtherFormIsAnError(String type, String form, String stored) throws IOException {
        importFile(type, form, stored);

        assertThatThrownBy(() -> warehouse.read(NAME).collectAsList())
                .hasMessageContainingAll("The column 'v' has the type", "imported.parquet");
    }

    @Test
    void everyTypeHasItsValueAsADefaultInEitherFormatAndAsAPartition() throws IOException {
        create(optional(1, "id", Types.IntegerType.get()));
        append(FileFormat.PARQUET, row(1));
        append(FileFormat.AVRO, row(2));
        var columns = table.updateSchema();
        SAMPLES.forEach(sample -> columns.addColumn(sample.column(), sample.type(), Expressions.lit(sample.value())));
        columns.commit();
        append(FileFormat.PARQUET, samples(3));
        append(FileFormat.AVRO, samples(4));
        var spec = table.updateSpec();
        SAMPLES.forEach(sample -> spec.addField(sample.column()));
        spec.commit();
        append(
                FileFormat.PARQUET,
                List.of(row(5)),
                SAMPLES.stream().map(Sample::value).toArray());

        String shown = String.join(" ", SAMPLES.stream().map(Sample::shown).toList());
        assertRows(
                SAMPLES.stream().map(sample -> show(sample.typeName(), sample.column())),
                shown,
                shown,
                shown,
                shown,
                shown);

        append(FileFormat.PARQUET, List.of(row(6)));
        deleteEqual(
                table.schema().columns().stream().map(NestedField::name),
                IntStream.rangeClosed(1, 6).mapToObj(this::samples).toList());
        assertRows(Stream.of("id"), "6");
    }

    @Test
    void aPromotedPartitionHasItsValueInEverySnapshot() throws IOException {
        create(optional(1, "n", Types.IntegerType.get()), optional(2, "x", Types.FloatType.get()));
        table.updateSpec().addField("n").addField("x").commit();
        append(FileFormat.AVRO, List.of(row(-7, 1.5f)), -7, 1.5f);
        String older = NAME + "@" + table.currentSnapshot().snapshotId();
        table.updateSchema()
                .updateColumn("n", Types.LongType.get())
                .updateColumn("x", Types.DoubleType.get())
                .commit();
        append(FileFormat.PARQUET, List.of(row(-8L, 2.5)), -8L, 2.5);

        assertRows(Stream.of("n", "x"), "-7 1.5", "-8 2.5");
        assertThat(shown(warehouse.read(older), "n", "x")).containsExactly("-7 1.5");
    }

    @Test
    void aPartitionsTextKeepsTheBytesThatItsFileHas() throws IOException {
        create(optional(1, "site", Types.StringType.get()), optional(2, "u", Types.UUIDType.get()));
        table.updateSpec().addField("site").commit();
        table.updateProperties().set("write.metadata.metrics.default", "counts").commit();
        append(FileFormat.PARQUET, List.of(row(new Utf8(new byte[] {(byte) 0xE9}))), "\uFFFD");

        assertRows(Stream.of("hex(site)"), "E9");
    }

    /** The two deleted values have the same hash. */
    @Test
    void aDeleteByANestedFieldRemovesJustItsRowsWhateverIsRead() throws IOException {
        create(
                optional(1, "id", Types.IntegerType.get()),
                optional(2, "s", Types.StructType.of(optional(3, "v", Types.LongType.get()))));
        Record inner = GenericRecord.create(table.schema().findType("s").asStructType());
        List<Record> rows =
                List.of(row(1, inner.copy("v", 0L)), row(2, inner.copy("v", -1L)), row(3, inner.copy("v", 7L)));
        append(FileFormat.PARQUET, rows);
        deleteEqual(Stream.of("s.v"), rows.subList(0, 2));

        assertRows(Stream.of("id"), "3");
        assertRows(Stream.of("s.v"), "7");
    }

    @Test
    void aDeleteHoldsAfterItsFieldsHaveBeenDroppedAndTheirNamesUsedAgain() throws IOException {
        Type number = Types.IntegerType.get();
        create(
                optional(1, "id", number),
                optional(2, "s", Types.StructType.of(optional(3, "v", number), optional(4, "w", number))));
        Record inner = GenericRecord.create(table.schema().findType("s").asStructType());
        List<Record> rows = List.of(row(1, inner.copy("v", 5, "w", 50)), row(1, inner.copy("v", 6, "w", 60)));
        append(FileFormat.PARQUET, rows);
        append(FileFormat.AVRO, rows);
        deleteEqual(Stream.of("id", "s.v"), rows.subList(0, 1));

        table.updateSchema().deleteColumn("s.v").deleteColumn("id").commit();
        assertRows(Stream.of("s"), "[60]", "[60]");

        table.updateSchema().addColumn("s", "v", number).addColumn("id", number).commit();
        assertRows(Stream.of("id", "s"), "null [60,null]", "null [60,null]");
    }

    /** Avro gives a fixed value no length, and nor does PyIceberg. The count of rows after it takes the spare byte. */
    @Test
    @KnownBug(value = "K57", symptom = "cannot read a manifest of default.ads.forms: Malformed data")
    void aFixedPartitionIsReadAsAvroSpecifiesIt() throws IOException {
        create(optional(1, "id", Types.IntegerType.get()), optional(2, "f", Types.FixedType.ofLength(2)));
        table.updateSpec().addField("f").commit();
        table.updateProperties()
                .set("write.manifest.compression-codec", "uncompressed")
                .commit();
        append(FileFormat.PARQUET, List.of(row(1)), ByteBuffer.wrap(new byte[] {'Q', 'Z'}));
        String manifest =
                table.currentSnapshot().dataManifests(table.io()).get(0).path();
        String bytes = Files.readString(Path.of(manifest.replaceFirst("^file:", "")), ISO_8859_1);
        table.io().deleteFile(manifest);
        try (var file = table.io().newOutputFile(manifest).create()) {
            file.write(bytes.replace("PARQUET\2\4QZ\2", "PARQUET\2QZ\202\0").getBytes(ISO_8859_1));
        }

        assertThatCode(() -> assertRows(Stream.of("hex(f)"), "515A")).doesNotThrowAnyException();
    }

    @Test
    void aDeleteByAUuidHoldsWhateverTheBoundsSay() throws IOException {
        create(optional(1, "id", Types.IntegerType.get()), optional(2, "u", Types.UUIDType.get()));
        UUID high = UUID.fromString(HIGH_UUID);
        append(FileFormat.PARQUET, List.of(row(1, new UUID(1, 1)), row(2, high)));
        deleteEqual(Stream.of("u"), List.of(row(2, high)));
        append(FileFormat.PARQUET, row(3, high));

        assertRows(Stream.of("id"), "1", "3");
    }

    private void assertRows(Stream<String> values, String... expected) throws IOException {
        String[] columns = values.toArray(String[]::new);
        assertThat(shown(warehouse.read(NAME), columns)).containsExactlyInAnyOrder(expected);
        Path copy = Files.createTempDirectory(folder, "copy");
        ParquetExport.write(PinnedTable.open(warehouse.tables(), PinnedTable.SCHEME + NAME), copy);
        assertThat(shown(Warehouse.SPARK.read().parquet(copy.toString()), columns))
                .as("the copy")
                .containsExactlyInAnyOrder(expected);
    }

    private static List<String> shown(Dataset<Row> rows, String... columns) {
        return rows.selectExpr(columns).collectAsList().stream()
                .map(row -> row.mkString(" "))
                .toList();
    }

    private static String show(String type, String value) {
        String function =
                type.matches("binary|fixed.*") ? "hex" : type.equals("timestamptz") ? "unix_micros" : "string";
        return function + "(" + value + ")";
    }

    private void create(NestedField... columns) {
        warehouse = Warehouse.in(folder, Map.of());
        table = warehouse
                .catalog()
                .buildTable(Tables.identifier(NAME), new Schema(columns))
                .withProperty("format-version", "3")
                .create();
    }

    private Record row(Object... values) {
        Record row = GenericRecord.create(table.schema());
        IntStream.range(0, values.length).forEach(i -> row.set(i, values[i]));
        return row;
    }

    private Record samples(int id) {
        Record row = row(id);
        SAMPLES.forEach(sample ->
                row.setField(sample.column(), GenericDataUtil.internalToGeneric(sample.type(), sample.value())));
        return row;
    }

    private void append(FileFormat format, Record row) throws IOException {
        append(format, List.of(row));
    }

    private void append(FileFormat format, List<Record> rows, Object... partitionValues) throws IOException {
        PartitionData partition = new PartitionData(table.spec().partitionType());
        IntStream.range(0, partitionValues.length).forEach(i -> partition.set(i, partitionValues[i]));
        var writer = FormatModelRegistry.dataWriteBuilder(format, Record.class, newFile(format))
                .schema(table.schema())
                .metricsConfig(MetricsConfig.forTable(table))
                .spec(table.spec())
                .partition(partition)
                .build();
        try (writer) {
            rows.forEach(writer::write);
        }
        table.newAppend().appendFile(writer.toDataFile()).commit();
    }

    /** The deletes have the table's first spec, and so hold in every partition. */
    private void deleteEqual(Stream<String> fields, List<Record> rows) throws IOException {
        var writer = FormatModelRegistry.equalityDeleteWriteBuilder(
                        FileFormat.PARQUET, Record.class, newFile(FileFormat.PARQUET))
                .schema(table.schema())
                .equalityFieldIds(
                        fields.mapToInt(name -> table.schema().findField(name).fieldId())
                                .toArray())
                .spec(table.specs().get(0))
                .build();
        try (writer) {
            rows.forEach(writer::write);
        }
        table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
    }

    private EncryptedOutputFile newFile(FileFormat format) {
        return EncryptedFiles.plainAsEncryptedOutput(
                table.io().newOutputFile(format.addExtension(folder + "/" + UUID.randomUUID())));
    }

    /** Makes a table of one row, which has the value as a column, in a struct, in a list, and twice in a map. */
    private void importFile(String typeName, String form, String value) throws IOException {
        Type type = Types.fromPrimitiveString(typeName);
        create(
                optional(1, "v", type),
                optional(2, "s", Types.StructType.of(optional(5, "v", type))),
                optional(3, "l", Types.ListType.ofOptional(6, type)),
                optional(4, "m", Types.MapType.ofOptional(7, 8, type, type)));
        MessageType stored =
                MessageTypeParser.parseMessageType("""
                message row {
                  optional %s = 1;
                  optional group s = 2 { optional %s = 5; }
                  optional group l (LIST) = 3 { repeated group list { optional %s = 6; } }
                  optional group m (MAP) = 4 { repeated group key_value { required %s = 7; optional %s = 8; } }
                }""".formatted(Stream.of("v", "v", "element", "key", "value")
                        .map(name -> form.replace("@", name))
                        .toArray()));
        Group row = new SimpleGroup(stored);
        Group entry = row.addGroup("m").addGroup(0);
        List.of(row, row.addGroup("s"), row.addGroup("l").addGroup(0), entry).forEach(group -> add(group, 0, value));
        add(entry, 1, value);
        Path file = folder.resolve("imported.parquet");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(stored)
                .build()) {
            writer.write(row);
        }
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .withPath(file.toString())
                        .withFileSizeInBytes(Files.size(file))
                        .withRecordCount(1)
                        .build())
                .commit();
    }

    private static void add(Group group, int field, String value) {
        switch (group.getType().getType(field).asPrimitiveType().getPrimitiveTypeName()) {
            case BOOLEAN -> group.add(field, Boolean.parseBoolean(value));
            case INT32 -> group.add(field, Integer.parseInt(value));
            case INT64 -> group.add(field, Long.parseLong(value));
            case FLOAT -> group.add(field, Float.parseFloat(value));
            case DOUBLE -> group.add(field, Double.parseDouble(value));
            case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 ->
                group.add(field, Binary.fromConstantByteArray(HexFormat.of().parseHex(value)));
        }
    }
}
