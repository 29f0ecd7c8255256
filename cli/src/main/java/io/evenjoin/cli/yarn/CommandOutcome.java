package io.evenjoin.cli.yarn;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;

/** How a command has ended in its container. YARN passes on neither output nor exit code, so they go through a file. */
public record CommandOutcome(int exitCode, String out, String err) {
    /** The Spark setting that names the file. */
    public static final String FILE = "spark.yarn.evenjoin.outcomeFile";

    public static Optional<CommandOutcome> read(Configuration hadoop, Path file) throws IOException {
        try (InputStream json = file.getFileSystem(hadoop).open(file)) {
            return Optional.of(new ObjectMapper().readValue(json, CommandOutcome.class));
        } catch (FileNotFoundException absent) {
            return Optional.empty();
        }
    }

    /** The file appears whole, and only its owner may read it: the output may have rows or keys. */
    public void write(Configuration hadoop, Path file) throws IOException {
        FileSystem files = file.getFileSystem(hadoop);
        Path unfinished = file.suffix(".tmp");
        try (OutputStream json = FileSystem.create(files, unfinished, new FsPermission("600"))) {
            json.write(new ObjectMapper().writeValueAsBytes(this));
        }
        if (!files.rename(unfinished, file)) {
            throw new IOException("Cannot rename " + unfinished);
        }
    }
}
