package io.evenjoin.resilience.hdfs;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RemoteException;

/**
 * Keeps this process's HDFS reads and writes away from some machines, by intercepting the client's calls to the name
 * node. The name node offers a data node for as long as it hears from it, and a client finds out only by a time-out for
 * each file.
 *
 * <p>It is only a preference. An avoided machine is still read if it has the only copy, and written if too few others
 * are left; so a wrong list costs balance and nothing else.
 */
public final class DataNodeExclusion implements InvocationHandler {
    private static final int MIN_COPIES = 2;

    // Positions among the arguments of ClientProtocol.addBlock.
    private static final int FILE = 0;
    private static final int CLIENT = 1;
    private static final int EXCLUDED = 3;
    private static final int FILE_ID = 4;

    /** The IP addresses to avoid. They are static because Hadoop makes its clients by reflection and caches them. */
    private static volatile Set<String> avoidedAddresses = Set.of();

    private final ClientProtocol nameNode;
    private final BiConsumer<Long, DatanodeInfo[]> onNewPipeline;
    /** Only a superuser may list the data nodes, so we learn the avoided ones from the pipelines that we reject. */
    private final Set<DatanodeInfo> rejected = ConcurrentHashMap.newKeySet();

    /**
     * @param onNewPipeline is called with the file id and the nodes of each new pipeline. It may probe the first node,
     *     and record the outcome in {@link BrokenLinks}.
     */
    DataNodeExclusion(ClientProtocol nameNode, BiConsumer<Long, DatanodeInfo[]> onNewPipeline) {
        this.nameNode = nameNode;
        this.onNewPipeline = onNewPipeline;
    }

    /** Replaces the IP addresses to avoid. */
    public static void avoid(Set<String> addresses) {
        avoidedAddresses = Set.copyOf(addresses);
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        if (method.getName().equals("close")) {
            RPC.stopProxy(nameNode);
            return null;
        }
        return switch (method.getName()) {
            case "getBlockLocations" -> avoidedLast((LocatedBlocks) call(method, arguments));
            case "addBlock" -> {
                LocatedBlock block = offerBlock(method, arguments);
                if (BrokenLinks.hasJustFailed(block.getLocations()[0])) {
                    abandon(block, arguments);
                    block = offerBlock(method, arguments);
                }
                yield block;
            }
            default -> call(method, arguments);
        };
    }

    private static LocatedBlocks avoidedLast(LocatedBlocks blocks) {
        for (LocatedBlock block : blocks == null ? List.<LocatedBlock>of() : blocks.getLocatedBlocks()) {
            // In an erasure-coded block, a location's position says which part it holds.
            if (!block.isStriped() && Stream.of(block.getLocations()).anyMatch(DataNodeExclusion::isAvoided)) {
                Arrays.sort(block.getLocations(), Comparator.comparing(DataNodeExclusion::isAvoided));
                block.updateCachedStorageInfo();
            }
        }
        return blocks;
    }

    private LocatedBlock offerBlock(Method addBlock, Object[] arguments) throws Throwable {
        boolean avoidsNone = avoidedAddresses.isEmpty() && BrokenLinks.areNone();
        LocatedBlock block = (LocatedBlock) (avoidsNone ? call(addBlock, arguments) : addBlock(addBlock, arguments));
        onNewPipeline.accept((Long) arguments[FILE_ID], block.getLocations());
        return block;
    }

    private void abandon(LocatedBlock block, Object[] arguments) throws IOException {
        nameNode.abandonBlock(
                block.getBlock(), (Long) arguments[FILE_ID], (String) arguments[FILE], (String) arguments[CLIENT]);
    }

    private Object addBlock(Method addBlock, Object[] arguments) throws Throwable {
        try {
            Set<DatanodeInfo> offered = new HashSet<>();
            boolean learned = true;
            while (learned) {
                LocatedBlock block = (LocatedBlock) call(addBlock, excludingAvoided(arguments));
                List<DatanodeInfo> pipeline = List.of(block.getLocations());
                List<DatanodeInfo> avoided =
                        pipeline.stream().filter(DataNodeExclusion::isAvoided).toList();
                if (avoided.isEmpty() && pipeline.size() >= MIN_COPIES) {
                    return block;
                }
                abandon(block, arguments);
                rejected.addAll(avoided);
                learned = offered.addAll(avoided);
            }
        } catch (RemoteException tooFewAreLeft) {
            // If the name node had another reason, it gives it again below.
        }
        return call(addBlock, arguments);
    }

    private Object[] excludingAvoided(Object[] arguments) {
        Stream<DatanodeInfo> ofClient =
                Stream.ofNullable((DatanodeInfo[]) arguments[EXCLUDED]).flatMap(Stream::of);
        Object[] excluding = arguments.clone();
        excluding[EXCLUDED] = Stream.concat(ofClient, rejected.stream().filter(DataNodeExclusion::isAvoided))
                .toArray(DatanodeInfo[]::new);
        return excluding;
    }

    private Object call(Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(nameNode, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    static boolean isAvoided(DatanodeInfo node) {
        return avoidedAddresses.contains(node.getIpAddr()) || BrokenLinks.isBroken(node);
    }
}
