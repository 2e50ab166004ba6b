package interisland.replication.feed.model;

import static java.util.Objects.requireNonNull;

import interisland.dtn.stream.Transport;
import interisland.replication.feed.wire.Context;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The messages that the leader has encoded lately. Subscribers reach the same place at different
 * times, and each then gets the very same bytes, which the transport stores once. Nothing here is
 * replicated. The state loop owns it.
 */
public final class Encodings {
  private static final int MAX_BYTES = 8 << 20;
  private static final int MAX_MESSAGES = 512;

  /** A message, and the digest under which the transport would keep it. */
  record Encoded(byte[] bytes, byte[] digest) {}

  private final Context context;
  private final SequencedMap<List<Object>, Encoded> done = new LinkedHashMap<>();
  private final Map<List<Object>, List<Consumer<Encoded>>> underWay = new HashMap<>();
  private long bytes;

  public Encodings(Context context) {
    this.context = context;
  }

  /** Gives the plan's message to the taker, in a later task. */
  void encode(Feed feed, Pipeline.Plan plan, Consumer<Encoded> taker) {
    // A reload replaces the feed, and a message is signed with the key of its time.
    int signingKey = context.directory().keyring().keyIds(context.island());
    Instalment instalment = plan.instalment();
    Object basis = instalment == null || instalment.standsAlone() ? plan.basis() : null;
    List<Object> key =
        basis == null ? List.of(plan) : List.of(feed.identity, signingKey, basis, plan.moves());
    Encoded known = done.get(key);
    if (known != null) {
      done.putLast(key, known);
      context.replica().loop().execute(() -> taker.accept(known));
    } else if (underWay.containsKey(key)) {
      underWay.get(key).add(taker);
    } else {
      underWay.put(key, new ArrayList<>(List.of(taker)));
      context.inBackground(
          () -> {
            byte[] message = requireNonNull(plan.message()).get().encode();
            return new Encoded(message, Transport.digest(message));
          },
          encoded -> {
            if (basis != null) {
              keep(key, encoded);
            }
            requireNonNull(underWay.remove(key)).forEach(each -> each.accept(encoded));
          });
    }
  }

  private void keep(List<Object> key, Encoded encoded) {
    done.put(key, encoded);
    bytes += encoded.bytes.length;
    while (bytes > MAX_BYTES || done.size() > MAX_MESSAGES) {
      bytes -= requireNonNull(done.pollFirstEntry()).getValue().bytes.length;
    }
  }
}
