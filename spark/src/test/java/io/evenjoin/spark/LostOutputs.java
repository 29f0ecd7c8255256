package io.evenjoin.spark;

import org.apache.commons.io.FileUtils;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleStatus;
import org.apache.spark.SparkEnv;
import org.apache.spark.scheduler.MapStatus;
import scala.jdk.javaapi.CollectionConverters;

/** Loses map output under a local master, as the death of an executor would. */
public final class LostOutputs {
    /** With this setting, the outputs of shuffles have no ages, as under another shuffle manager. */
    public static final String OLD_PROTOCOL = "spark.shuffle.useOldFetchProtocol";

    private LostOutputs() {}

    public static void loseEveryOtherMapOutput() {
        MapOutputTrackerMaster tracker = (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
        for (ShuffleStatus shuffle :
                CollectionConverters.asJavaCollection(tracker.shuffleStatuses().values())) {
            MapStatus[] outputs = shuffle.mapStatuses();
            for (int mapper = 1; mapper < outputs.length; mapper += 2) {
                if (outputs[mapper] != null) {
                    shuffle.removeMapOutput(mapper, outputs[mapper].location());
                }
            }
        }
        tracker.incrementEpoch();
        if (SparkEnv.get().conf().contains(OLD_PROTOCOL)) {
            // A rerun keeps the files of the same name that it finds.
            CollectionConverters.asJava(
                            SparkEnv.get().blockManager().diskBlockManager().getAllFiles())
                    .stream()
                    .filter(file -> file.getName().matches("shuffle_\\d+_[135]_0\\.(data|index)"))
                    .forEach(FileUtils::deleteQuietly);
        }
    }
}
