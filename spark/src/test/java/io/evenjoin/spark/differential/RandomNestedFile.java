package io.evenjoin.spark.differential;

import io.evenjoin.spark.property.Dice;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.column.values.factory.DefaultV1ValuesWriterFactory;
import org.apache.parquet.column.values.factory.DefaultV2ValuesWriterFactory;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.GroupWriter;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.util.HadoopOutputFile;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;

/** Writes random rows of any Parquet schema, in small pages and row groups. Fields named id and k get a row's id and key. */
final class RandomNestedFile {
    private final MessageType schema;
    private final Dice dice;
    private final boolean cutsRows;
    private final ParquetProperties properties;
    private long id;

    RandomNestedFile(MessageType schema, long firstId, Dice dice) {
        this.schema = schema;
        this.dice = dice;
        id = firstId;
        cutsRows = dice.oneIn(3);
        boolean version1 = cutsRows || dice.oneIn(2);
        properties = ParquetProperties.builder()
                .withWriterVersion(version1 ? WriterVersion.PARQUET_1_0 : WriterVersion.PARQUET_2_0)
                // All threads would share the default factory, and with it their properties.
                .withValuesWriterFactory(
                        version1 ? new DefaultV1ValuesWriterFactory() : new DefaultV2ValuesWriterFactory())
                .withDictionaryEncoding(!cutsRows && dice.oneIn(2))
                .withPageRowCountLimit(dice.pick(3, 50, 20_000))
                .withMinRowCountForPageSizeCheck(1)
                .build();
    }

    void write(Path path, int groups, int groupRows) throws IOException {
        Configuration hadoop = new Configuration();
        ParquetFileWriter file = new ParquetFileWriter(
                HadoopOutputFile.fromPath(new org.apache.hadoop.fs.Path(path.toUri()), hadoop),
                schema,
                ParquetFileWriter.Mode.CREATE,
                1 << 20,
                0,
                64,
                64,
                true);
        // Spark 4.3 misreads DELTA_BYTE_ARRAY in pages that are not compressed.
        CodecFactory codecs = new CodecFactory(hadoop, 1024);
        file.start();
        for (int group = 0; group < groups; group++) {
            ColumnChunkPageWriteStore pages = new ColumnChunkPageWriteStore(
                    codecs.getCompressor(CompressionCodecName.SNAPPY), schema, new HeapByteBufferAllocator(), 64);
            writeRows(
                    cutsRows
                            ? new RowCuttingStore(schema, pages, properties, dice)
                            : properties.newColumnWriteStore(schema, pages),
                    groupRows);
            file.startBlock(groupRows);
            pages.flushToFileWriter(file);
            file.endBlock();
        }
        file.end(Map.of());
    }

    private void writeRows(ColumnWriteStore columns, int rows) {
        RecordConsumer consumer = new ColumnIOFactory().getColumnIO(schema).getRecordWriter(columns);
        GroupWriter writer = new GroupWriter(consumer, schema);
        for (int row = 0; row < rows; row++, id++) {
            writer.write(fill(new SimpleGroup(schema), true));
        }
        consumer.flush();
        columns.flush();
    }

    private Group fill(Group group, boolean mayBeLong) {
        for (Type field : group.getType().getFields()) {
            int count = switch (field.getRepetition()) {
                case REQUIRED -> 1;
                case OPTIONAL -> dice.oneIn(4) ? 0 : 1;
                case REPEATED -> mayBeLong && dice.oneIn(300) ? 700 : dice.pick(0, 1, 1, 2, 3);
            };
            for (int i = 0; i < count; i++) {
                if (field.isPrimitive()) {
                    addValue(group, field.asPrimitiveType());
                } else {
                    fill(group.addGroup(field.getName()), mayBeLong && count == 1);
                }
            }
        }
        return group;
    }

    private void addValue(Group group, PrimitiveType type) {
        String name = type.getName();
        long number = switch (name) {
            case "id" -> id;
            case "k" -> dice.oneIn(20) ? 0 : dice.number() % 200;
            default -> number(type);
        };
        switch (type.getPrimitiveTypeName()) {
            case BOOLEAN -> group.add(name, number % 2 == 0);
            case INT32 -> group.add(name, (int) number);
            case INT64 -> group.add(name, number);
            case FLOAT -> group.add(name, Float.intBitsToFloat((int) number));
            case DOUBLE -> group.add(name, Double.longBitsToDouble(number));
            case INT96 ->
                group.add(
                        name,
                        new NanoTime(2_450_000 + (int) (number % 9000), Math.abs(number % 86_400_000_000L) * 1000));
            case BINARY, FIXED_LEN_BYTE_ARRAY -> group.add(name, binary(type, number));
        }
    }

    /** Within the range of an annotated type. */
    private long number(PrimitiveType type) {
        long any = dice.pick(0L, 1L, -1L, 200L, Long.MIN_VALUE, Long.MAX_VALUE, dice.number() >> (dice.number() & 63));
        String annotation = String.valueOf(type.getLogicalTypeAnnotation());
        return annotation.startsWith("INTEGER(8") ? (byte) any : annotation.matches("D.*|T.*") ? any % 700_000 : any;
    }

    private Binary binary(PrimitiveType type, long number) {
        if (!(type.getLogicalTypeAnnotation() instanceof LogicalTypeAnnotation.DecimalLogicalTypeAnnotation)) {
            String text = Long.toHexString(number).repeat(300);
            int length = dice.oneIn(10) ? Math.floorMod(dice.number(), 300) : Math.floorMod(number, 5);
            return Binary.fromString(text.substring(0, type.getTypeLength() > 0 ? type.getTypeLength() : length));
        }
        byte[] shortest = BigInteger.valueOf(number)
                .pow(type.getTypeLength() == 4 ? 1 : 5)
                .toByteArray();
        byte[] bytes = new byte[Math.max(type.getTypeLength(), shortest.length)];
        Arrays.fill(bytes, (byte) (shortest[0] >> 7));
        System.arraycopy(shortest, 0, bytes, bytes.length - shortest.length, shortest.length);
        return Binary.fromConstantByteArray(bytes);
    }
}
