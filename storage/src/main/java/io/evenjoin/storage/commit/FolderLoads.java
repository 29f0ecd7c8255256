package io.evenjoin.storage.commit;

import io.evenjoin.storage.store.Concurrently;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/**
 * The files of a plain folder, which has no history.
 *
 * @param partitions those that are listed; see {@link Loads.File#isIn}
 */
public record FolderLoads(Configuration hadoop, Path root, List<String> partitions) implements Loads {
    @Override
    public String position() {
        return "";
    }

    @Override
    public List<File> since(String position) throws IOException {
        CommitterFolder all = new CommitterFolder(root.getFileSystem(hadoop), root);
        List<File> files = new ArrayList<>();
        List<String> level = partitions.isEmpty() ? List.of() : List.of("");
        while (!level.isEmpty()) {
            List<List<FileStatus>> listings = Concurrently.map(level, all::visibleIn);
            List<String> below = new ArrayList<>();
            for (int i = 0; i < level.size(); i++) {
                String folder = level.get(i);
                for (FileStatus entry : listings.get(i)) {
                    String name = (folder.isEmpty() ? "" : folder + "/")
                            + entry.getPath().getName();
                    if (!entry.isDirectory()) {
                        files.add(new File(folder, name));
                    } else if (mayBeListed(entry.getPath().getName())) {
                        below.add(name);
                    }
                }
            }
            level = below;
        }
        return files.stream().filter(file -> file.isIn(partitions)).toList();
    }

    @Override
    public long fileCount() throws IOException {
        return since("").size();
    }

    @Override
    public boolean isPartitionedBy(List<String> columns) {
        return columns.isEmpty();
    }

    private boolean mayBeListed(String folder) {
        String column = folder.substring(0, folder.indexOf('=') + 1);
        return column.isEmpty()
                || partitions.stream()
                        .anyMatch(named -> Stream.of(named.split("/", -1))
                                .allMatch(value -> value.equals(folder) || !value.startsWith(column)));
    }
}
