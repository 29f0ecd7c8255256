package io.evenjoin.storage.commit;

import io.evenjoin.core.progress.FinishedWork;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.partitioned.ParkedRows.Piece;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A part of a join that is finished, and staged files that hold rows of that part. */
public record Progress(FinishedWork work, List<DataFile> files, List<Piece> parked) {
    /** The length of each staged file, by its name. */
    Map<String, Long> lengths() {
        Map<String, Long> lengths = new HashMap<>();
        files.forEach(file -> lengths.put(file.baseName(), file.bytes()));
        parked.forEach(piece -> lengths.merge(piece.file(), piece.offset() + piece.length(), Math::max));
        return lengths;
    }
}
