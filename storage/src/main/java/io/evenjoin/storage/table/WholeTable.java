package io.evenjoin.storage.table;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.storage.commit.MissingFiles;
import io.evenjoin.storage.commit.WholeListing;
import io.evenjoin.storage.commit.WholeListing.Listing;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;

/** Lists a table so that it has all the files of each of our commits, or none. */
final class WholeTable implements WholeListing.Reader {
    private final Configuration hadoop;
    private final String location;
    private TableFiles table;

    private WholeTable(Configuration hadoop, String location) throws IOException {
        this.hadoop = hadoop;
        this.location = location;
        this.table = TableFiles.listReadable(hadoop, location);
    }

    static TableFiles list(Configuration hadoop, String location) throws IOException {
        WholeTable reader = new WholeTable(hadoop, location);
        Optional<WholeListing.Part> incomplete = WholeListing.settle(hadoop, reader.listing(), reader);
        if (incomplete.isPresent()) {
            throw incomplete.get().error();
        }
        return reader.table;
    }

    @Override
    public Listing listing() {
        return new Listing(
                Set.of(table.root()),
                table.files().stream().map(FileStatus::getPath).collect(toSet()));
    }

    @Override
    public void refresh() throws IOException {
        table = TableFiles.listReadable(hadoop, location);
    }

    @Override
    public void restore() throws IOException {
        if (MissingFiles.restoreIfAny(hadoop, table.root())) {
            refresh();
        }
    }
}
