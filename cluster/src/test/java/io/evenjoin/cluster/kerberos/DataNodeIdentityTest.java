package io.evenjoin.cluster.kerberos;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;

class DataNodeIdentityTest {
    /** A changed setting stands for a name that has come to mean another address. */
    @Test
    void aDataNodeKeepsTheAddressOfItsStart() {
        Configuration conf = new Configuration();
        conf.set("dfs.datanode.hostname", "127.0.0.5");
        DataNodeIdentity identity = new DataNodeIdentity();
        identity.setConf(conf);

        conf.set("dfs.datanode.hostname", "127.0.0.6");

        assertThat(identity.getServerProperties(InetAddress.getLoopbackAddress()))
                .containsValue("evenjoin-sealed@127.0.0.5");
    }
}
