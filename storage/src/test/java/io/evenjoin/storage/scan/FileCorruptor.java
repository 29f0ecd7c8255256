package io.evenjoin.storage.scan;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * Corrupts a Parquet file: at random, as a disk would, or by forging its footer and headers so that they still parse.
 */
final class FileCorruptor {
    private static final int TAIL_BYTES = 8;
    private static final long[] EXTREMES = {0, -1, 1 << 24, 1_500_000_000, Integer.MAX_VALUE, Long.MAX_VALUE};
    /**
     * Thrift that exhausts a naive parser: the number 2^31 - 1, a list of 60 million structs, and deeply nested
     * structs.
     */
    private static final List<byte[]> BOMBS = List.of(
            new byte[] {-1, -1, -1, -1, 7}, new byte[] {0x19, (byte) 0xfc, -128, -114, -50, 28}, filled(20_000, 0x1c));

    enum Damage {
        FLIPPED_BIT,
        FLIPPED_IN_FOOTER,
        OVERWRITTEN,
        TRUNCATED,
        BYTES_REMOVED,
        BOMB,
        FORGED_FOOTER,
        FORGED_PAGE_HEADER,
        FORGED_PAGE_AND_COLUMN
    }

    private final Random random;
    private final byte[] intact;
    private final int footerStart;
    private String forgery = "";

    FileCorruptor(Random random, byte[] intact) {
        this.random = random;
        this.intact = intact;
        int tail = intact.length - TAIL_BYTES;
        footerStart = tail - ByteBuffer.wrap(intact).order(LITTLE_ENDIAN).getInt(tail);
    }

    /** The field that was forged, if any. */
    String forgery() {
        return forgery;
    }

    byte[] corrupt(Damage damage) throws IOException, IllegalAccessException {
        int at = random.nextInt(intact.length);
        int length = Math.min(1 + random.nextInt(64), intact.length - at);
        return switch (damage) {
            case FLIPPED_BIT -> flip(at);
            case FLIPPED_IN_FOOTER -> flip(random.nextInt(footerStart, intact.length));
            case OVERWRITTEN -> splice(at, length, filled(length, pick(List.of(0, -1, 0x7f, 0x80))));
            case TRUNCATED -> Arrays.copyOf(intact, at);
            case BYTES_REMOVED -> splice(at, length, new byte[0]);
            case BOMB -> bomb();
            case FORGED_FOOTER -> withFooter(intact, footerStart, forge(footer()));
            case FORGED_PAGE_HEADER, FORGED_PAGE_AND_COLUMN -> forgePage(damage == Damage.FORGED_PAGE_AND_COLUMN);
        };
    }

    private byte[] flip(int at) {
        return splice(at, 1, new byte[] {(byte) (intact[at] ^ 1 << random.nextInt(8))});
    }

    /** Aims at the first bytes of the footer or of a column, where the headers are. */
    private byte[] bomb() throws IOException {
        int start = random.nextInt(4) == 0 ? footerStart : startOf(pick(chunksOf(footer())));
        int at = start + random.nextInt(40);
        byte[] bomb = pick(BOMBS);
        int length = Math.min(bomb.length, intact.length - TAIL_BYTES - at);
        return splice(at, length, Arrays.copyOf(bomb, length));
    }

    /** The chunk moves to the end of the data, since its header may grow. */
    private byte[] forgePage(boolean footerAgrees) throws IOException, IllegalAccessException {
        FileMetaData footer = footer();
        ColumnMetaData chunk = pick(chunksOf(footer));
        ByteArrayInputStream pages =
                new ByteArrayInputStream(intact, startOf(chunk), (int) chunk.getTotal_compressed_size());
        List<PageHeader> headers = new ArrayList<>();
        List<byte[]> bodies = new ArrayList<>();
        while (pages.available() > 0) {
            headers.add(Util.readPageHeader(pages));
            bodies.add(pages.readNBytes(headers.get(bodies.size()).getCompressed_page_size()));
        }
        forge(pick(headers));
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        data.write(intact, 0, footerStart);
        for (int page = 0; page < headers.size(); page++) {
            Util.writePageHeader(headers.get(page), data);
            data.write(bodies.get(page));
        }
        chunk.unsetDictionary_page_offset();
        chunk.setData_page_offset(footerStart).setTotal_compressed_size(data.size() - footerStart);
        if (footerAgrees) {
            chunk.setTotal_uncompressed_size(Long.MAX_VALUE);
        }
        return withFooter(data.toByteArray(), data.size(), footer);
    }

    /** Walks down a Thrift structure at random, and changes the first number, choice or list that it stops at. */
    private <T> T forge(T structure) throws IllegalAccessException {
        List<Field> fields = new ArrayList<>();
        for (Field field : structure.getClass().getFields()) {
            Object value = field.get(structure);
            if (!Modifier.isStatic(field.getModifiers()) && value != null && !(value instanceof String)) {
                fields.add(field);
            }
        }
        if (fields.isEmpty()) {
            return structure;
        }
        Field field = pick(fields);
        Object value = field.get(structure);
        forgery += "." + field.getName();
        if (value instanceof Integer number) {
            field.set(structure, (int) near(number));
        } else if (value instanceof Long number) {
            field.set(structure, near(number));
        } else if (value instanceof Boolean flag) {
            field.set(structure, !flag);
        } else if (value instanceof Enum<?> choice) {
            field.set(structure, pick(List.of(choice.getDeclaringClass().getEnumConstants())));
        } else if (value instanceof List<?> list) {
            forgeList(list);
        } else if (!(value instanceof ByteBuffer)) {
            forge(value);
        }
        return structure;
    }

    private <T> void forgeList(List<T> list) throws IllegalAccessException {
        if (!list.isEmpty()) {
            int at = random.nextInt(list.size());
            switch (random.nextInt(12)) {
                case 0 -> list.remove(at);
                case 1 -> list.add(list.get(at));
                case 2 -> list.set(at, pick(list));
                default -> forge(list.get(at));
            }
        }
    }

    private long near(long number) {
        return random.nextBoolean() ? number + random.nextInt(-3, 4) : EXTREMES[random.nextInt(EXTREMES.length)];
    }

    private FileMetaData footer() throws IOException {
        return Util.readFileMetaData(new ByteArrayInputStream(intact, footerStart, intact.length - footerStart));
    }

    private byte[] splice(int at, int removed, byte[] inserted) {
        return ByteBuffer.allocate(intact.length - removed + inserted.length)
                .put(intact, 0, at)
                .put(inserted)
                .put(intact, at + removed, intact.length - at - removed)
                .array();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static byte[] withFooter(byte[] data, int length, FileMetaData footer) throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.write(data, 0, length);
        Util.writeFileMetaData(footer, file);
        file.write(ByteBuffer.allocate(TAIL_BYTES)
                .order(LITTLE_ENDIAN)
                .putInt(file.size() - length)
                .put("PAR1".getBytes(US_ASCII))
                .array());
        return file.toByteArray();
    }

    private static List<ColumnMetaData> chunksOf(FileMetaData footer) {
        return footer.getRow_groups().stream()
                .map(RowGroup::getColumns)
                .flatMap(List::stream)
                .map(ColumnChunk::getMeta_data)
                .toList();
    }

    private static int startOf(ColumnMetaData chunk) {
        return (int)
                (chunk.isSetDictionary_page_offset() ? chunk.getDictionary_page_offset() : chunk.getData_page_offset());
    }

    private static byte[] filled(int length, int value) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) value);
        return bytes;
    }
}
