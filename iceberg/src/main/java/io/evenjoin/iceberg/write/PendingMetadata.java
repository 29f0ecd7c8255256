package io.evenjoin.iceberg.write;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;

/**
 * The table metadata that a job wants to commit. An Iceberg transaction builds it but never commits it: a replace
 * transaction retries over any concurrent change, so two concurrent jobs would both succeed.
 *
 * @param base the metadata to replace, if the table exists
 */
record PendingMetadata(BaseTransaction transaction, Optional<TableMetadata> base) {
    static PendingMetadata toCreate(Catalog catalog, TableIdentifier name, Schema schema) {
        return new PendingMetadata((BaseTransaction) catalog.newCreateTableTransaction(name, schema), Optional.empty());
    }

    /** Replaces a table's content. Keeps its history and properties, and the ids of the columns whose names stay. */
    static PendingMetadata toReplace(Table table, Schema schema) {
        TableOperations operations = ((HasTableOperations) table).operations();
        TableMetadata base = operations.current();
        TableMetadata empty = base.buildReplacement(
                schema, PartitionSpec.unpartitioned(), SortOrder.unsorted(), base.location(), Map.of());
        return new PendingMetadata(
                (BaseTransaction) Transactions.replaceTableTransaction(table.name(), operations, empty),
                Optional.of(base));
    }

    Table table() {
        return transaction.table();
    }

    FileIO io() {
        return transaction.underlyingOps().io();
    }

    /** Writes the new snapshot's manifests, which nothing points to yet. */
    Snapshot addSnapshot(List<DataFile> files, Map<String, String> summary) {
        AppendFiles append = transaction.newFastAppend();
        files.forEach(append::appendFile);
        summary.forEach(append::set);
        append.commit();
        return transaction.currentMetadata().currentSnapshot();
    }

    /** Commits the metadata by one compare-and-set in the catalog. */
    void swap() {
        transaction.underlyingOps().commit(base.orElse(null), transaction.currentMetadata());
    }

    /** Deletes the snapshot's manifests. Must not be called once the swap has been sent. */
    void discard() {
        Snapshot snapshot = transaction.currentMetadata().currentSnapshot();
        if (snapshot != null) {
            snapshot.allManifests(io()).forEach(manifest -> io().deleteFile(manifest.path()));
            io().deleteFile(snapshot.manifestListLocation());
        }
    }
}
