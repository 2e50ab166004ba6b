package interisland.cluster.fence;

import java.util.function.Consumer;

/**
 * A query that a node which is behind has a peer answer.
 *
 * @param reply called once, on the fence's loop; with no bytes if there is no answer
 */
public record PassedQuery(byte[] bytes, Consumer<byte[]> reply) {
  public void fail() {
    reply.accept(FenceMessage.NO_BODY);
  }
}
