package io.evenjoin.harness.faults.client;

import io.evenjoin.harness.faults.schedule.Schedule;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.hadoop.HadoopTables;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.jdbc.JdbcCatalog;

/**
 * The results that are Iceberg tables, through Iceberg's own client. The catalog's file is on no machine that fails.
 */
final class Catalog implements AutoCloseable {
    private final JdbcCatalog tables = new JdbcCatalog();
    private final HadoopTables folders;

    /** Writes {@code file}, for the clients' {@code --catalog}. */
    Catalog(Path file, Configuration hadoop) throws IOException {
        Map<String, String> settings = Map.of("uri", "jdbc:sqlite:" + file + ".db", "warehouse", "/faults/warehouse");
        Properties properties = new Properties();
        properties.putAll(settings);
        try (Writer writer = Files.newBufferedWriter(file)) {
            properties.store(writer, null);
        }
        folders = new HadoopTables(hadoop);
        tables.setConf(hadoop);
        tables.initialize("default", settings);
    }

    static boolean holds(String out) {
        return out.startsWith(Schedule.TABLE_PREFIX);
    }

    static TableIdentifier name(String out) {
        return TableIdentifier.of("faults", out);
    }

    /** The paths of the current snapshot's data files. */
    List<String> list(String out) throws IOException {
        return list(() -> tables.loadTable(name(out)));
    }

    /** The same for a table that is known by its folder alone. */
    List<String> listAt(String folder) throws IOException {
        return list(() -> folders.load(folder));
    }

    private static List<String> list(Supplier<Table> table) throws IOException {
        try (CloseableIterable<FileScanTask> scan = table.get().newScan().planFiles()) {
            List<String> files = new ArrayList<>();
            scan.forEach(task -> files.add(task.file().location()));
            return files.stream().sorted().toList();
        } catch (NoSuchTableException noTable) {
            return List.of();
        } catch (RuntimeException e) {
            throw new IOException(e);
        }
    }

    void drop(String out) throws IOException {
        try {
            tables.dropTable(name(out), true);
        } catch (RuntimeException e) {
            throw new IOException(e);
        }
    }

    @Override
    public void close() {
        tables.close();
    }
}
