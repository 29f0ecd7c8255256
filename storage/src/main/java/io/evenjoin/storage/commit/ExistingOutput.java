package io.evenjoin.storage.commit;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The content of an existing output folder, without markers such as {@code _SUCCESS} and the staging directories
 * inside it. A result's file names contain its job's id, so two equal instances are the same result.
 */
record ExistingOutput(Set<Store.Entry> entries) {
    private static final Pattern MARKER =
            Pattern.compile("_SUCCESS|_manifest\\.json|_(common_)?metadata|_(started|committed)_\\w+|\\..*\\.crc");

    static Optional<ExistingOutput> of(Store store, String folder) throws IOException {
        return PartitionFolders.list(store, folder).map(ExistingOutput::of);
    }

    static ExistingOutput of(List<Store.Entry> listing) {
        return new ExistingOutput(
                listing.stream().filter(entry -> !isMarker(entry)).collect(toSet()));
    }

    boolean isExactly(List<DataFile> files) {
        return entries.stream()
                .filter(entry -> !isIgnoredByReaders(entry))
                .collect(toSet())
                .equals(files.stream()
                        .map(file -> new Store.Entry(file.name(), false, file.bytes()))
                        .collect(toSet()));
    }

    /** The first entry that belongs to neither a result nor a Parquet table. An overwrite must not destroy it. */
    Optional<String> foreignFile() {
        return entries.stream()
                .filter(entry ->
                        entry.folder() || !(entry.name().endsWith(".parquet") || FileKind.isPacked(entry.name())))
                .map(Store.Entry::name)
                .sorted()
                .findFirst();
    }

    /** The first partition folder that is not empty. */
    Optional<String> partition() {
        return entries.stream()
                .map(Store.Entry::name)
                .filter(path -> path.contains("/"))
                .map(path -> path.substring(0, path.indexOf('/')))
                .sorted()
                .findFirst();
    }

    private static boolean isMarker(Store.Entry entry) {
        String name = DataFile.baseName(entry.name());
        return JobFolder.belongsToAnInPlaceCommit(name)
                || name.equals(Manifest.HIDDEN_NAME)
                || name.equals(PendingCatalog.FOLDER)
                || RunRecord.isFolderOfRuns(name)
                || VoidJob.hasName(name)
                || name.startsWith(OldRuns.RECEIPT)
                || (!entry.folder() && MARKER.matcher(name).matches());
    }

    /** Whether readers ignore the entry, as they do {@code _notes.txt}. */
    private static boolean isIgnoredByReaders(Store.Entry entry) {
        return !entry.folder() && DataFile.baseName(entry.name()).startsWith("_") && !FileKind.isPacked(entry.name());
    }
}
