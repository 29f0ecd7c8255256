package io.evenjoin.iceberg.read;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.iceberg.catalog.ColumnTypes;
import io.evenjoin.iceberg.catalog.DurableFileIO;
import io.evenjoin.spark.iceberg.IcebergSnapshot;
import io.evenjoin.spark.tableformat.PlainSnapshot;
import io.evenjoin.spark.tableformat.SnapshotFiles;
import io.evenjoin.spark.write.VersionedRelation;
import io.evenjoin.storage.commit.InputDescription;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.io.FileIO;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.PartitionDirectory;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.OptionConverters;

/** Presents a snapshot as a plain list of Parquet files, so that evenjoin's own, faster scan can read it. */
final class ParquetFileIndex implements FileIndex, VersionedRelation {
    private static final String ON_DISK_OR_HDFS = "(/|file:|hdfs:).*";

    private final PinnedTable table;
    private final SnapshotFiles files;

    private ParquetFileIndex(PinnedTable table, SnapshotFiles files) {
        this.table = table;
        this.files = files;
    }

    /** Empty if only Iceberg's reader reads exactly the table's rows. */
    static Optional<Dataset<Row>> read(SparkSession spark, PinnedTable table) {
        FileIO client = table.table().io();
        Predicate<String> isHadoops = location -> location.matches(ON_DISK_OR_HDFS)
                || client instanceof DurableFileIO.OverHadoop
                || IcebergSnapshot.usesHadoop(client, location);
        StructType columns = ColumnTypes.toSpark(table.schema());
        return OptionConverters.toJava(IcebergSnapshot.asPlain(
                        spark,
                        spark.sessionState().newHadoopConf(),
                        table.table(),
                        table.schema(),
                        columns,
                        table.files(),
                        isHadoops))
                .map(plain -> liveRows(
                        plain,
                        spark.baseRelationToDataFrame(plain.relation(new ParquetFileIndex(table, plain.files())))));
    }

    private static Dataset<Row> liveRows(PlainSnapshot plain, Dataset<Row> all) {
        QueryExecution scan = all.queryExecution();
        return OptionConverters.toJava(plain.isLive(scan.analyzed().output()))
                .map(isLive -> new Filter(isLive, scan.analyzed()))
                .<Dataset<Row>>map(
                        live -> new org.apache.spark.sql.classic.Dataset<>(scan.sparkSession(), live, all.encoder())
                                .drop(PlainSnapshot.Position(), PlainSnapshot.FileNumber()))
                .orElse(all);
    }

    @Override
    public InputDescription version() {
        return table.version();
    }

    @Override
    public Path root() {
        return new Path(table.table().location());
    }

    @Override
    public List<Path> paths() {
        return table.paths();
    }

    @Override
    public Seq<Path> rootPaths() {
        return asScala(List.of(root())).toSeq();
    }

    @Override
    public Seq<PartitionDirectory> listFiles(Seq<Expression> partitionFilters, Seq<Expression> dataFilters) {
        return files.partitions();
    }

    @Override
    public String[] inputFiles() {
        return table.files().stream().map(task -> task.file().location()).toArray(String[]::new);
    }

    /** A snapshot never changes. */
    @Override
    public void refresh() {}

    @Override
    public long sizeInBytes() {
        return table.bytes();
    }

    @Override
    public StructType partitionSchema() {
        return files.partitionSchema();
    }
}
