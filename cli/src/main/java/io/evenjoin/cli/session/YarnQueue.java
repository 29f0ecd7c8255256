package io.evenjoin.cli.session;

import java.io.IOException;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.yarn.api.records.ApplicationReport;
import org.apache.hadoop.yarn.api.records.YarnApplicationState;
import org.apache.hadoop.yarn.client.api.YarnClient;
import org.apache.hadoop.yarn.conf.YarnConfiguration;
import org.apache.hadoop.yarn.exceptions.YarnException;
import org.slf4j.LoggerFactory;

/**
 * Takes an application out of its queue. Spark does not return from its start until YARN has room, which may take
 * hours, and if it is interrupted it leaves the application there. Its id is not known by then, so it is found by a
 * tag.
 */
final class YarnQueue {
    private static final String TAGS = "spark.yarn.tags";

    private final String tag = "evenjoin-" + UUID.randomUUID();

    SparkSettings tagged(SparkSettings settings) {
        return settings.with(Map.of(
                TAGS, settings.values().containsKey(TAGS) ? settings.values().get(TAGS) + "," + tag : tag));
    }

    void withdraw(Configuration hadoop) {
        try (YarnClient yarn = YarnClient.createYarnClient()) {
            yarn.init(new YarnConfiguration(hadoop));
            yarn.start();
            EnumSet<YarnApplicationState> unfinished =
                    EnumSet.range(YarnApplicationState.NEW, YarnApplicationState.RUNNING);
            for (ApplicationReport application : yarn.getApplications(Set.of("SPARK"), unfinished, Set.of(tag))) {
                yarn.killApplication(application.getApplicationId());
            }
        } catch (IOException | YarnException failure) {
            LoggerFactory.getLogger(YarnQueue.class)
                    .warn("The application will start, find no driver, and end", failure);
        }
    }
}
