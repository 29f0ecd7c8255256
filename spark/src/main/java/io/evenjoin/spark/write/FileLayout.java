package io.evenjoin.spark.write;

import static java.util.stream.Collectors.groupingBy;

import io.evenjoin.spark.execution.task.SinkOutput;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.stage.ListRdd;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.PlainStage;
import io.evenjoin.storage.commit.StagingArea;
import io.evenjoin.storage.commit.StagingFolder;
import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.internal.SQLConf;

/**
 * How many files each folder of a result may have. The join's tasks write theirs as usual, and a last stage concatenates
 * them. So the join keeps all cores, and no row is shuffled or encoded again.
 *
 * @param targetRows a folder gets fewer files than {@code maxFiles} if each then has at most about this many rows
 * @param targetBytes and at most about this many bytes
 */
public record FileLayout(int maxFiles, long targetRows, long targetBytes) {
    public static final FileLayout AS_WRITTEN = atMost(Integer.MAX_VALUE);

    private record Group(long rows, List<DataFile> parts) {}

    public static FileLayout atMost(int files) {
        return new FileLayout(files, 1, 1);
    }

    /** The parts stay in the staging folder, since an attempt that runs again needs them. The commit leaves them out. */
    List<DataFile> arrange(SparkContext spark, StagingArea staging, List<DataFile> written) {
        StagingFolder folder = (StagingFolder) staging;
        List<List<DataFile>> groups = written.stream().collect(groupingBy(DataFile::folder)).values().stream()
                .flatMap(this::evenGroups)
                .toList();
        List<List<List<DataFile>>> tasks =
                groups.stream().filter(parts -> parts.size() > 1).map(List::of).toList();
        List<DataFile> merged = PlainStage.collect(
                "merge files",
                new MappedRdd<List<DataFile>, DataFile>(
                        new ListRdd<>(spark, List.of(), tasks),
                        (parts, task) ->
                                List.of(merge(folder, parts.next(), task)).iterator()),
                SQLConf.get());
        return Stream.concat(groups.stream().filter(parts -> parts.size() == 1).flatMap(List::stream), merged.stream())
                .toList();
    }

    /** The largest files come first, and each joins the smallest group so far. */
    private Stream<List<DataFile>> evenGroups(List<DataFile> files) {
        double wanted = Math.max(
                files.stream().mapToDouble(DataFile::rows).sum() / targetRows,
                files.stream().mapToDouble(DataFile::bytes).sum() / targetBytes);
        PriorityQueue<Group> groups = new PriorityQueue<>(Comparator.comparingLong(Group::rows));
        for (DataFile file : files.stream()
                .sorted(Comparator.comparingLong(each -> -each.rows()))
                .toList()) {
            Group group =
                    groups.size() < Math.min(maxFiles, wanted) ? new Group(0, new ArrayList<>()) : groups.remove();
            group.parts.add(file);
            groups.add(new Group(group.rows + file.rows(), group.parts));
        }
        return groups.stream().map(Group::parts);
    }

    private static DataFile merge(StagingFolder folder, List<DataFile> parts, TaskContext task) {
        RetryPolicy.delayFailureOnMissingInput(task);
        try {
            return folder.concatenate(parts, SinkOutput.attemptName(task));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
