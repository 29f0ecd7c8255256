package io.evenjoin.cli.stored;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.reference.duckdb.DuckDb;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * The files that a release has written; see docs/stored-formats.md. They hold hashes of their own paths, so they are
 * unpacked where they were made, and tests take turns there.
 */
final class StoredFiles implements AutoCloseable {
    static final String VERSION_0_2 = "f7e19290";
    static final Path ROOT = Path.of("/tmp/evenjoin-fixtures");
    static final Path SOURCES = Path.of("src/test/stored");

    private static final Path LOCK = Path.of(ROOT + ".lock");
    private static final String ARCHIVE = ".tar.gz";

    private final FileChannel lock;

    StoredFiles() throws IOException {
        if (LOCK.toFile().createNewFile()) {
            Files.setPosixFilePermissions(LOCK, PosixFilePermissions.fromString("rw-rw-rw-"));
        }
        lock = FileChannel.open(LOCK, WRITE);
        lock.lock();
    }

    static Stream<String> releases() {
        return Stream.of(SOURCES.toFile().list())
                .filter(name -> name.endsWith(ARCHIVE))
                .map(name -> name.replace(ARCHIVE, ""))
                .sorted();
    }

    static Stream<String> releasesSince03() {
        return releases().filter(name -> !List.of(VERSION_0_2, "4dc6c761").contains(name));
    }

    /** The settings that make the folder {@code bucket} the object store {@code gs://bucket}, as KEY=VALUE. */
    static List<String> bucketSettings() throws IOException {
        return Files.readAllLines(SOURCES.resolve("bucket.conf"));
    }

    void unpack(String release) throws IOException, InterruptedException {
        FileUtils.deleteDirectory(ROOT.toFile());
        Files.createDirectory(ROOT);
        Process tar = new ProcessBuilder(
                        "tar", "-xzf", SOURCES.resolve(release + ARCHIVE).toString(), "-C", ROOT.toString())
                .redirectErrorStream(true)
                .start();
        List<String> messages = tar.inputReader().lines().toList();
        assertThat(tar.waitFor()).as("%s", messages).isZero();
    }

    /** The one row that DuckDB selects from the Parquet files in the folders, as "1 a". */
    String select(String columns, String folders) throws IOException, SQLException {
        try (DuckDb duckDb = new DuckDb(ROOT)) {
            String query = "SELECT %s FROM '%s/%s/part-*.parquet'".formatted(columns, ROOT, folders);
            return String.join(" ", duckDb.query(query).get(0));
        }
    }

    /** The count of the rows, and the sum of their column v. The join of the two tables has "100 4950". */
    String totals(String folders) throws IOException, SQLException {
        return select("count(*), sum(v)", folders);
    }

    /** The records and staging folders of commits under a folder. */
    List<Path> records(String folder) throws IOException {
        try (Stream<Path> all = Files.walk(ROOT.resolve(folder))) {
            return all.filter(path -> path.getFileName().toString().matches(".*[._]evenjoin-.*|_catalog_pending"))
                    .toList();
        }
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            FileUtils.deleteDirectory(ROOT.toFile());
        }
    }
}
