package io.evenjoin.iceberg.write;

import io.evenjoin.iceberg.catalog.ReservedTable;
import io.evenjoin.iceberg.catalog.TablePartition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types.NestedField;

/**
 * The table metadata that a job wants to commit. An Iceberg transaction builds it but never commits it: a replace
 * transaction retries over any concurrent change, so two concurrent jobs would both succeed.
 *
 * @param base the metadata to replace, if the table exists
 */
record PendingMetadata(BaseTransaction transaction, Optional<TableMetadata> base) {
    /** A REST catalog has refused to stage a new table, as those of Glue and S3 Tables always do. */
    static final class StagingRefused extends RuntimeException {
        private static final long serialVersionUID = 1;

        final PartitionSpec spec;

        StagingRefused(PartitionSpec spec, RuntimeException refusal) {
            super(refusal.getMessage(), refusal);
            this.spec = spec;
        }
    }

    static PendingMetadata toCreate(Catalog catalog, TableIdentifier name, Schema schema, PartitionSpec spec) {
        try {
            return new PendingMetadata(
                    (BaseTransaction) catalog.newCreateTableTransaction(name, schema, spec), Optional.empty());
        } catch (BadRequestException | IllegalArgumentException | UnsupportedOperationException refusal) {
            throw catalog instanceof RESTCatalog ? new StagingRefused(spec, refusal) : refusal;
        }
    }

    /** Builds on a table's content. */
    static PendingMetadata toUpdate(Table table) {
        return startingFrom(table, base -> base);
    }

    /** Replaces a table's content. Keeps its history and properties, and the ids of the columns whose names stay. */
    static PendingMetadata toReplace(Table table, Schema schema) {
        return startingFrom(
                table,
                base -> base.buildReplacement(
                        schema, PartitionSpec.unpartitioned(), SortOrder.unsorted(), base.location(), Map.of()));
    }

    private static PendingMetadata startingFrom(Table table, UnaryOperator<TableMetadata> start) {
        TableOperations operations = ((HasTableOperations) table).operations();
        TableMetadata base = operations.current();
        TableMetadata started = start.apply(base);
        boolean isRest = operations.getClass().getPackageName().equals(RESTCatalog.class.getPackageName());
        if (isRest && started.currentSchemaId() == base.currentSchemaId()) {
            started = start.apply(restatingItsSchema(base));
        }
        return new PendingMetadata(
                (BaseTransaction) Transactions.replaceTableTransaction(table.name(), operations, started),
                Optional.of(base));
    }

    /**
     * A REST commit sends a list of changes, and requires the schema to be unchanged only if one of them sets it. Iceberg
     * lists no change that has no effect. So this starts from another schema, of which the catalog never hears.
     */
    private static TableMetadata restatingItsSchema(TableMetadata base) {
        List<NestedField> columns = base.schema().columns().stream()
                .map(column ->
                        NestedField.from(column).withDoc(column.doc() + "'").build())
                .toList();
        TableMetadata other = TableMetadata.buildFrom(base)
                .setCurrentSchema(new Schema(columns, base.schema().identifierFieldIds()), base.lastColumnId())
                .discardChanges()
                .build();
        return TableMetadata.buildFrom(other)
                .setCurrentSchema(base.currentSchemaId())
                .build();
    }

    Table table() {
        return transaction.table();
    }

    FileIO io() {
        return transaction.underlyingOps().io();
    }

    /** Writes the new snapshot's manifests, which nothing points to yet. */
    Snapshot addSnapshot(TablePartition replaced, List<DataFile> files, Map<String, String> summary) {
        SnapshotUpdate<?> update;
        if (replaced.isWholeTable()) {
            AppendFiles append = transaction.newFastAppend();
            files.forEach(append::appendFile);
            update = append;
        } else {
            OverwriteFiles overwrite = transaction.newOverwrite().overwriteByRowFilter(replaced.filter());
            files.forEach(overwrite::addFile);
            update = overwrite;
        }
        summary.forEach(update::set);
        update.commit();
        if (table().properties().containsKey(ReservedTable.PROPERTY)) {
            transaction.updateProperties().remove(ReservedTable.PROPERTY).commit();
        }
        return transaction.currentMetadata().currentSnapshot();
    }

    void setProperty(String name, String value) {
        transaction.updateProperties().set(name, value).commit();
    }

    /** Commits the metadata by one compare-and-set in the catalog. */
    void swap() {
        transaction.underlyingOps().commit(base.orElse(null), transaction.currentMetadata());
    }

    /** Deletes the manifests that the new snapshot does not share. Must not be called once the swap has been sent. */
    void discard() {
        Snapshot snapshot = transaction.currentMetadata().currentSnapshot();
        if (snapshot != null
                && base.map(old -> old.snapshot(snapshot.snapshotId())).isEmpty()) {
            snapshot.allManifests(io()).stream()
                    .filter(manifest -> Long.valueOf(snapshot.snapshotId()).equals(manifest.snapshotId()))
                    .forEach(manifest -> io().deleteFile(manifest.path()));
            io().deleteFile(snapshot.manifestListLocation());
        }
    }
}
