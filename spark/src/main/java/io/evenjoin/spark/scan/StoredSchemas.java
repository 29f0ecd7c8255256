package io.evenjoin.spark.scan;

import io.evenjoin.storage.scan.Footer;
import io.evenjoin.storage.scan.InputFile;
import java.io.Serializable;
import java.net.URI;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.parquet.format.SchemaElement;

/**
 * The schemas of those of a table's files whose footers have been read so far. A scan notes them too, so that the
 * table need not read the same footers for its columns.
 */
public final class StoredSchemas {
    private static final String SPARK_SCHEMA = "org.apache.spark.sql.parquet.row.metadata";

    private final Map<URI, Schema> byFile = new ConcurrentHashMap<>();
    private final Distinct distinct = new Distinct();

    /** All that decides which columns a file has. */
    public record Schema(List<SchemaElement> elements, List<String> writer, boolean hasRows) implements Serializable {
        public boolean hasColumnsOf(Schema other) {
            return elements.equals(other.elements) && writer.equals(other.writer);
        }
    }

    /** Gives equal schemas as one object, so that a schema is held and sent once, and not for each file. */
    public record Distinct(Map<Schema, Schema> seen) implements Serializable {
        public Distinct() {
            this(new ConcurrentHashMap<>());
        }

        public Schema of(Footer footer) {
            return of(new Schema(
                    footer.schema(),
                    Stream.concat(Stream.of(footer.createdBy()), footer.property(SPARK_SCHEMA).stream())
                            .toList(),
                    LongStream.of(footer.rowGroupRows()).sum() > 0));
        }

        private Schema of(Schema schema) {
            return seen.computeIfAbsent(schema, same -> same);
        }
    }

    /** @param schemas one for each file */
    public void note(List<InputFile> files, List<Schema> schemas) {
        IdentityHashMap<Schema, Schema> byObject = new IdentityHashMap<>();
        for (int index = 0; index < files.size(); index++) {
            byFile.put(files.get(index).path(), byObject.computeIfAbsent(schemas.get(index), distinct::of));
        }
    }

    /** Equal schemas are one object. */
    public Optional<Schema> find(InputFile file) {
        return Optional.ofNullable(byFile.get(file.path()));
    }
}
