package io.evenjoin.cluster.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.common.Util;
import org.junit.jupiter.api.Test;

class JournalNamesTest {
    private static final URI JOURNAL =
            URI.create("qjournal://127.9.9.1:7004;127.9.9.2:7004;lost.invalid:7004/evenjoin");

    @Test
    void hdfsOpensAJournalWithoutOneNameAndFindsOneThatReturns() throws IOException {
        JournalNames names = JournalNames.of(JOURNAL);

        names.update(host -> !host.equals("127.9.9.1"));
        assertThat(addresses()).containsExactly("127.9.9.1", "127.255.255.255", "127.255.255.255");
        names.update("lost.invalid"::equals);
        assertThat(addresses()).containsExactly("127.9.9.1", "127.9.9.2", "127.255.255.255");
    }

    private static List<String> addresses() throws IOException {
        return Util.getAddressesList(JOURNAL, new Configuration()).stream()
                .map(address -> address.getAddress().getHostAddress())
                .toList();
    }
}
