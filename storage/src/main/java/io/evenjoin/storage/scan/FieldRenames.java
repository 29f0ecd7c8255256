package io.evenjoin.storage.scan;

import java.io.ByteArrayOutputStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.lang3.function.Failable;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/**
 * The names that a table now has for some of a file's fields. They are applied to the footer before it is parsed, so all that
 * reads the footer finds the fields under those names.
 *
 * @param byStoredPath each field's new name, by its path in the file
 */
public record FieldRenames(Map<List<String>, String> byStoredPath) implements Serializable {
    public static final FieldRenames NONE = new FieldRenames(Map.of());

    byte[] applyTo(byte[] stored) {
        if (byStoredPath.isEmpty()) {
            return stored;
        }
        FileMetaData footer = Thrift.readFooter(stored);
        renameBelow(footer.getSchema(), 0, List.of());
        footer.getRow_groups().stream()
                .flatMap(group -> group.getColumns().stream())
                .filter(ColumnChunk::isSetMeta_data)
                .map(ColumnChunk::getMeta_data)
                .forEach(chunk -> chunk.setPath_in_schema(renamed(chunk.getPath_in_schema())));
        ByteArrayOutputStream renamed = new ByteArrayOutputStream(stored.length);
        Failable.run(() -> Util.writeFileMetaData(footer, renamed));
        return renamed.toByteArray();
    }

    /** Returns the index after the node's last descendant. */
    private int renameBelow(List<SchemaElement> schema, int node, List<String> path) {
        int next = node + 1;
        for (int child = 0; child < schema.get(node).getNum_children(); child++) {
            List<String> own = new ArrayList<>(path);
            own.add(schema.get(next).getName());
            schema.get(next).setName(nameOf(own));
            next = renameBelow(schema, next, own);
        }
        return next;
    }

    private List<String> renamed(List<String> path) {
        return IntStream.rangeClosed(1, path.size())
                .mapToObj(length -> nameOf(path.subList(0, length)))
                .toList();
    }

    private String nameOf(List<String> path) {
        return byStoredPath.getOrDefault(path, path.get(path.size() - 1));
    }
}
