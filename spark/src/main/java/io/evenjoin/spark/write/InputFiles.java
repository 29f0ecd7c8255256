package io.evenjoin.spark.write;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.spark.scan.VersionedFormat;
import io.evenjoin.storage.commit.InputDescription;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.version.FileVersions;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.PartitioningAwareFileIndex;

/**
 * The files that a join reads, from the listing that its scans use. A second listing could include
 * a file that arrived a moment later, and a repeated job would then take the result for complete.
 *
 * @param query the join and all above it, which may read further tables
 */
public record InputFiles(LogicalPlan query, Join join) {
    public static InputFiles of(Dataset<Row> joined) {
        LogicalPlan plan = joined.queryExecution().analyzed();
        while (!(plan instanceof Join) && plan.children().size() == 1) {
            plan = plan.children().head();
        }
        if (!(plan instanceof Join join)) {
            throw new IllegalArgumentException("Expected a join, but found " + plan.nodeName());
        }
        return new InputFiles(join, join);
    }

    JobDescription describe(WriteRequest request) {
        return new JobDescription(
                describe(request.left(), join.left()), describe(request.right(), join.right()), request.options());
    }

    public List<Path> roots() {
        return Stream.concat(
                        tables().map(VersionedRelation::root),
                        indexes().flatMap(index -> asJava(index.rootPaths()).stream()))
                .toList();
    }

    List<Path> files() {
        return Stream.concat(
                        tables().flatMap(table -> table.paths().stream()),
                        indexes().flatMap(InputFiles::filesOf).map(FileStatus::getPath))
                .toList();
    }

    private Stream<VersionedRelation> tables() {
        return Stream.of(join.left(), join.right()).flatMap(side -> versioned(side).stream());
    }

    private Stream<PartitioningAwareFileIndex> indexes() {
        return leavesOf(query).flatMap(Optional::stream);
    }

    private static InputDescription describe(String path, LogicalPlan side) {
        return versioned(side).map(VersionedRelation::version).orElseGet(() -> describeFiles(path, side));
    }

    private static Optional<VersionedRelation> versioned(LogicalPlan side) {
        List<LogicalPlan> leaves = asJava(side.collectLeaves());
        if (leaves.size() != 1 || !(leaves.get(0) instanceof LogicalRelation table)) {
            return Optional.empty();
        }
        Object source = table.relation() instanceof HadoopFsRelation files ? files.location() : table.relation();
        return source instanceof VersionedRelation versioned ? Optional.of(versioned) : Optional.empty();
    }

    /** A side that reads anything but files is described as having none, and so never counts as unchanged. */
    private static InputDescription describeFiles(String path, LogicalPlan side) {
        return InputDescription.of(
                path,
                leavesOf(side).allMatch(Optional::isPresent)
                        ? leavesOf(side).flatMap(index -> filesOf(index.get())).toList()
                        : List.of(),
                versionsOf(side));
    }

    private static FileVersions versionsOf(LogicalPlan side) {
        return side.collectLeaves().head() instanceof LogicalRelation table
                        && table.relation() instanceof HadoopFsRelation files
                ? VersionedFormat.versionsOf(files.fileFormat()).getOrElse(() -> FileVersions.NONE)
                : FileVersions.NONE;
    }

    private static Stream<Optional<PartitioningAwareFileIndex>> leavesOf(LogicalPlan side) {
        return asJava(side.collectLeaves()).stream()
                .map(leaf -> leaf instanceof LogicalRelation table
                                && table.relation() instanceof HadoopFsRelation files
                                && files.location() instanceof PartitioningAwareFileIndex index
                        ? Optional.of(index)
                        : Optional.empty());
    }

    private static Stream<FileStatus> filesOf(PartitioningAwareFileIndex index) {
        return asJava(index.allFiles()).stream().filter(file -> file.getLen() > 0);
    }
}
