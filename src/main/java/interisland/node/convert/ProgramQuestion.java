package interisland.node.convert;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.store.Disk;
import interisland.cluster.folder.FormatMark;
import interisland.cluster.log.Member;
import interisland.cluster.log.Members;
import interisland.cluster.message.PeerEnvelope;
import interisland.cluster.peer.PeerNetwork;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Settles with the peers which program a gateway runs, and keeps the messages of version 0.4 from
 * the rest of it. Any thread may call.
 *
 * <p>A gateway whose folder has the {@link FormatMark} answers each message of 0.4 with that mark,
 * so that a member which missed the switch follows. An empty one sends nothing but a roll call of
 * 0.4, until it hears either that answer or a member that runs 0.4.
 */
public final class ProgramQuestion implements PeerNetwork {
  /** What an empty gateway has learned. */
  public enum Program {
    UNKNOWN,
    THIS,
    LAST_RELEASE
  }

  /** The first bytes of messages. An envelope goes on with its cluster and its sender. */
  private static final int OLD_ENVELOPE = 1;

  private static final int OLD_JOURNAL = 'T';
  private static final int OLD_SWITCH = 'S';
  private static final int SWITCHED = 'V';

  private final PeerNetwork network;
  private final Disk disk;
  private final Member self;
  private final Set<Member> asked = ConcurrentHashMap.newKeySet();
  private volatile LongSupplier cluster = () -> 0;
  private volatile byte @Nullable [] mark;
  private volatile byte @Nullable [] offeredMark;
  private volatile boolean heardLastRelease;

  public ProgramQuestion(PeerNetwork network, Disk disk, Member self, List<Member> seeds) {
    this.network = network;
    this.disk = disk;
    this.self = self;
    asked.addAll(seeds);
    mark = FormatMark.read(disk.root()).orElse(null);
  }

  /** Names this gateway's cluster in its answers: 0 while it has none. */
  public void speakFor(LongSupplier identity) {
    cluster = identity;
  }

  /** Acts on what has been heard, or else asks again. One thread repeats it while it is unknown. */
  public Program settle() {
    byte[] offered = offeredMark;
    if (offered != null) {
      FormatMark.ensure(disk, offered);
      mark = offered;
    }
    if (mark != null) {
      return Program.THIS;
    }
    if (heardLastRelease) {
      return Program.LAST_RELEASE;
    }
    ByteWriter head = Members.write(new ByteWriter().u8(OLD_ENVELOPE).u64(0), self);
    // An envelope with no incarnation, and a roll call with no nonce.
    byte[] question = head.varint(0).varint(0).u64(0).u8('L').u64(0).toBytes();
    asked.stream()
        .filter(peer -> !peer.equals(self))
        .forEach(peer -> network.send(peer.address(), question));
    return Program.UNKNOWN;
  }

  @Override
  public void listen(Consumer<byte[]> receiver) {
    network.listen(
        message -> {
          if (passes(message)) {
            receiver.accept(message);
          } else {
            hear(message);
          }
        });
  }

  @Override
  public void onHangUp(Consumer<byte[]> lastWords) {
    network.onHangUp(
        message -> {
          if (passes(message)) {
            lastWords.accept(message);
          }
        });
  }

  private boolean passes(byte[] message) {
    return mark != null
        && switch (message.length == 0 ? 0 : message[0]) {
          case OLD_ENVELOPE, OLD_JOURNAL, OLD_SWITCH, SWITCHED -> false;
          default -> true;
        };
  }

  private void hear(byte[] message) {
    try {
      ByteReader in = new ByteReader(message);
      int kind = in.u8();
      long theirCluster = in.u64();
      byte[] own = mark;
      if (kind == OLD_ENVELOPE && own != null) {
        byte[] answer = new ByteWriter().u8(SWITCHED).u64(cluster.getAsLong()).raw(own).toBytes();
        network.send(Members.read(in).address(), answer);
      } else if (kind == OLD_ENVELOPE && theirCluster != 0) {
        heardLastRelease = true;
      } else if (kind == SWITCHED) {
        offeredMark = in.raw(in.remaining());
      } else if (kind == PeerEnvelope.VERSION) {
        // The members in the config may all have left since it was written.
        asked.add(Members.read(in));
      }
    } catch (MalformedException _) {
      // A malformed message settles nothing, as a lost one would not.
    }
  }

  @Override
  public void doubt(String address) {
    if (mark != null) {
      network.doubt(address);
    }
  }

  @Override
  public void send(String address, byte[] message) {
    if (mark != null) {
      network.send(address, message);
    }
  }

  @Override
  public void sendApart(String address, byte[] message) {
    if (mark != null) {
      network.sendApart(address, message);
    }
  }
}
