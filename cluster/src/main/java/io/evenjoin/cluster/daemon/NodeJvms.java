package io.evenjoin.cluster.daemon;

import io.evenjoin.cluster.layout.DaemonKind;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.SafeFiles;
import io.evenjoin.cluster.layout.Settings;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;

/** Sets up a node's JVMs with its address and its cluster's settings. */
record NodeJvms(Node node, NodeFolder folder) {
    Jvm plain(DaemonKind kind) {
        return new Jvm(folder, kind.toString());
    }

    Jvm spark(DaemonKind kind) {
        Jvm jvm = plain(kind)
                .withVariable("SPARK_LOCAL_IP", node.host())
                .withVariable("SPARK_LOCAL_HOSTNAME", node.host());
        Settings.ofSpark(node.cluster()).forEach(jvm::withProperty);
        if (node.cluster().secretFile() != null) {
            jvm.withProperty(Tether.SECRET_FILE_PROPERTY, node.cluster().secretFile());
        }
        return jvm;
    }

    Jvm hdfs(DaemonKind kind) {
        return plain(kind).withHdfs();
    }

    void writeHdfsSettings(Map<String, String> ofThisNode) throws IOException {
        Configuration site = new Configuration(false);
        Settings.ofHdfs(node.cluster()).forEach(site::set);
        ofThisNode.forEach(site::set);
        StringWriter xml = new StringWriter();
        site.writeXml(xml);
        // Hadoop's RPC layer and its HDFS daemons each read only their own file at first.
        writeConf("core-site.xml", xml.toString());
        writeConf("hdfs-site.xml", xml.toString());
    }

    Path writeConf(String name, String text) throws IOException {
        Path file = folder.conf().resolve(name);
        SafeFiles.write(file, text);
        return file;
    }
}
