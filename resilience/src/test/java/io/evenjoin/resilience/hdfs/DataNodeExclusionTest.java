package io.evenjoin.resilience.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.RemoteException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DataNodeExclusionTest {
    private static final List<DatanodeInfo> NODES = Stream.of("a", "b", "c", "d", "e")
            .map(address -> new DatanodeInfo.DatanodeInfoBuilder()
                    .setNodeID(new DatanodeID(address, address, address, 1, 2, 3, 4))
                    .build())
            .toList();

    private int openBlocks;

    /** Offers the first three data nodes that are not excluded. */
    private final ClientProtocol nameNode = proxy(new DataNodeExclusion(
            proxy((self, method, arguments) -> {
                if (method.getName().equals("abandonBlock")) {
                    openBlocks--;
                    return null;
                }
                if (method.getName().equals("addBlock")) {
                    openBlocks++;
                    return block(arguments[3] == null ? List.of() : List.of((DatanodeInfo[]) arguments[3]));
                }
                return new LocatedBlocks(1, false, List.of(block(List.of())), null, true, null, null);
            }),
            (file, pipeline) -> {}));

    @AfterEach
    void avoidNothing() {
        DataNodeExclusion.avoid(Set.of());
    }

    @Test
    void readsAnAvoidedMachineLast() throws IOException {
        DataNodeExclusion.avoid(Set.of("a"));

        assertThat(addresses(nameNode.getBlockLocations("/file", 0, 1).get(0))).containsExactly("b", "c", "a");
    }

    @Test
    void writesAroundAvoidedMachinesUntilTheyAreBack() throws IOException {
        DataNodeExclusion.avoid(Set.of("b", "d"));
        assertThat(newPipeline()).containsExactly("a", "c", "e");
        assertThat(openBlocks).isOne();

        DataNodeExclusion.avoid(Set.of("d"));
        assertThat(newPipeline()).containsExactly("a", "b", "c");
    }

    @Test
    void writesToAvoidedMachinesIfTooFewOthersAreLeft() throws IOException {
        DataNodeExclusion.avoid(Set.of("b", "c", "d", "e"));

        assertThat(newPipeline()).containsExactly("a", "b", "c");
        assertThat(openBlocks).isOne();
    }

    /** The commit tells a lost race and a held lease from other failures by their types. */
    @Test
    void passesTheNameNodesRefusalsOnUnchanged() {
        IOException refusal = new RemoteException(FileAlreadyExistsException.class.getName(), "/out exists");
        ClientProtocol refusing = proxy(new DataNodeExclusion(
                proxy((self, method, arguments) -> {
                    throw refusal;
                }),
                (file, pipeline) -> {}));
        assertThatThrownBy(() -> refusing.rename2("/staging", "/out")).isSameAs(refusal);
        assertThatThrownBy(() -> refusing.getBlockLocations("/file", 0, 1)).isSameAs(refusal);
        assertThatThrownBy(() -> refusing.addBlock("/file", "client", null, null, 1, null, null))
                .isSameAs(refusal);
    }

    private List<String> newPipeline() throws IOException {
        return addresses(nameNode.addBlock("/file", "client", null, null, 1, null, null));
    }

    private static List<String> addresses(LocatedBlock block) {
        return Stream.of(block.getLocations()).map(DatanodeInfo::getIpAddr).toList();
    }

    private static LocatedBlock block(List<DatanodeInfo> excluded) {
        return new LocatedBlock(
                new ExtendedBlock("pool", 1),
                NODES.stream().filter(node -> !excluded.contains(node)).limit(3).toArray(DatanodeInfo[]::new));
    }

    private static ClientProtocol proxy(InvocationHandler handler) {
        return (ClientProtocol) Proxy.newProxyInstance(
                ClientProtocol.class.getClassLoader(), new Class<?>[] {ClientProtocol.class}, handler);
    }
}
