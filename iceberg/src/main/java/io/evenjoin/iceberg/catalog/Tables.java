package io.evenjoin.iceberg.catalog;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.storage.text.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.encryption.PlaintextEncryptionManager;
import org.apache.iceberg.exceptions.NoSuchTableException;

/** The tables of one catalog. Like Hadoop's file systems, a catalog is opened once in a process and stays open. */
public record Tables(Catalog catalog, Configuration hadoop) {
    private static final Map<Map<String, String>, Catalog> OPEN = new ConcurrentHashMap<>();

    /** With one of these in its name or place, a catalog would silently be another one. */
    private static final Pattern QUOTE_OR_COMMENT = Pattern.compile("^[\"'\\p{Pi}]|\\h#");

    /**
     * Opens the catalog that a properties file describes: Iceberg's catalog properties, and the catalog's {@code name}.
     */
    public static Tables of(Path file, Configuration hadoop) {
        Map<String, String> given;
        try {
            given = TextFile.properties(file);
        } catch (IOException e) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "Cannot read the catalog's file " + file + ".",
                    "Give --catalog a file of properties; docs/iceberg.md has examples.",
                    e);
        }
        for (String key : List.of("name", CatalogProperties.URI, CatalogProperties.WAREHOUSE_LOCATION)) {
            if (QUOTE_OR_COMMENT.matcher(given.getOrDefault(key, "")).find()) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        "%s has %s=%s, where quotes and comments count as part of the value."
                                .formatted(file, key, key.equals("name") ? given.get(key) : "..."),
                        "Write the value without quotes, and put a comment on a line of its own.");
            }
        }
        return of(given, hadoop);
    }

    public static Tables of(Map<String, String> given, Configuration hadoop) {
        Map<String, String> properties = new HashMap<>(given);
        properties.compute(ForcingFileIO.DELEGATE, (key, any) -> given.get(CatalogProperties.FILE_IO_IMPL));
        properties.compute(CatalogProperties.FILE_IO_IMPL, (key, named) -> DurableFileIO.inPlaceOf(named));
        if (!properties.containsKey(CatalogProperties.CATALOG_IMPL)) {
            boolean jdbc = properties.getOrDefault(CatalogProperties.URI, "").startsWith("jdbc:");
            properties.putIfAbsent(CatalogUtil.ICEBERG_CATALOG_TYPE, jdbc ? "jdbc" : "rest");
        }
        return new Tables(OPEN.computeIfAbsent(properties, same -> open(properties, hadoop)), hadoop);
    }

    public static TableIdentifier identifier(String name) {
        if (!name.matches("[^./:]+(\\.[^./:]+)+")) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, "'" + name + "' is not a table name.", "Give one such as ads.clicks.");
        }
        return TableIdentifier.parse(name);
    }

    /** Whether the table's writers encrypt its files, or would in a catalog that has its keys. */
    public static boolean isEncrypted(Table table) {
        return table.properties().containsKey(TableProperties.ENCRYPTION_TABLE_KEY)
                || !(table.encryption() instanceof PlaintextEncryptionManager);
    }

    /** Loads the table's current state. Empty if the table does not exist. */
    public Optional<Table> find(TableIdentifier name) {
        try {
            return Optional.of(catalog.loadTable(name));
        } catch (NoSuchTableException absent) {
            return Optional.empty();
        }
    }

    public Table require(TableIdentifier name) {
        return find(name)
                .orElseThrow(() -> new EvenJoinException(
                        ErrorCode.MISSING_INPUT,
                        "The catalog '" + catalog.name() + "' has no table " + name + ".",
                        "Check the table's name, and the catalog's name in the file that --catalog gives."));
    }

    private static Catalog open(Map<String, String> properties, Configuration hadoop) {
        try {
            return CatalogUtil.buildIcebergCatalog(properties.getOrDefault("name", "default"), properties, hadoop);
        } catch (IllegalArgumentException | NullPointerException | UnsupportedOperationException rejection) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "Cannot use the catalog: " + JobFailures.gist(rejection),
                    "Correct the file that --catalog gives; docs/iceberg.md has examples.",
                    rejection);
        }
    }
}
