package interisland.dtn.stream;

import interisland.base.codec.Cbor;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.cluster.state.StateContext;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Progress;
import interisland.dtn.link.frame.Arrival;
import interisland.dtn.link.frame.MulticastPacket;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Ranges;
import interisland.dtn.link.routing.Topology;
import interisland.federation.Party;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a {@link PacketFile} stand in for the link to another island. A file has copies of packets,
 * and custody keeps them until a file comes back with its receipt. The state loop owns this, except
 * where a method says otherwise. See journal/carried-files.md.
 */
public final class Courier {
  /** What writers are told that a file has room for. */
  static final long ROOM_BYTES = 8 << 20;

  /** How long writers go on after a {@link TransportCommand.Gather}. */
  private static final long GATHER_NANOS = 2_000_000_000;

  private static final int RECEIPTS = 40;

  /** Keeps a note within a part. What is left out goes again in the next file. */
  private static final int MAX_RUNS = 4000;

  /**
   * The packets of one file, by their places in its writer's custody.
   *
   * @param position the writer's in its log, which orders the files of an epoch
   */
  record Manifest(long epoch, long position, List<Progress.Release> packets) {}

  /** A file's own manifest, and that of the last one which its writer took from its reader. */
  record Note(Manifest own, @Nullable Manifest receipt) {}

  /** What custody held at one moment. Any thread may write it to a file. */
  public final class Load {
    private final String to;
    private final Topology known = topology.get();
    private final SortedMap<CustodyQueue, Ranges> held = custody.snapshot().held();
    private final long epoch = replica.epoch();
    private final long position = replica.position();
    private final long now = replica.clock().now();
    private final @Nullable Manifest receipt;

    private Load(String to) {
      this.to = to;
      receipt = receipt(to);
    }

    public void writeTo(OutputStream file, long number) throws IOException {
      var out = new PacketFile.Writer(file, known.keyring(), to, number);
      List<Progress.Release> manifest = new ArrayList<>();
      for (var lane : held.entrySet()) {
        CustodyQueue queue = lane.getKey();
        boolean whole =
            queue.shared()
                ? queue.destination().equals(to)
                : leadsBy(to, queue.destination(), known, now);
        for (Ranges.Run run :
            whole || queue.shared() ? lane.getValue().runs() : List.<Ranges.Run>of()) {
          for (long index = run.from(); index < run.to(); index++) {
            byte[] packet = custody.read(queue, index);
            packet = whole || packet == null ? packet : ownPart(packet);
            if (packet != null) {
              out.add(packet);
            }
          }
          if (whole && manifest.size() < MAX_RUNS) {
            manifest.add(new Progress.Release(queue, run.from(), run.to()));
          }
        }
      }
      out.end(Cbor.encode(new Note(new Manifest(epoch, position, manifest), receipt)));
    }

    /** Of a packet that a custodian before the reader was to split. */
    private byte @Nullable [] ownPart(byte[] packet) {
      MulticastPacket all = MulticastPacket.of(Packet.read(packet));
      List<MulticastPacket.Addressee> own =
          all.addressees().stream()
              .filter(
                  each ->
                      known
                          .name(each.number())
                          .filter(name -> leadsBy(to, name, known, now))
                          .isPresent())
              .toList();
      return own.isEmpty() ? null : all.only(own).pack().getFirst().toBytes();
    }
  }

  private final StateContext replica;
  private final Supplier<Topology> topology;
  private final Custody custody;

  /** By the reader of a file, when it was last asked for. Only a leader's choices go by this. */
  private final Map<String, Long> gatheredAt = new HashMap<>();

  Courier(StateContext replica, Supplier<Topology> topology, Custody custody) {
    this.replica = replica;
    this.topology = topology;
    this.custody = custody;
  }

  /** Refuses any party but another island whose key is known. */
  public Topology requireIsland(String party) {
    Topology known = topology.get();
    if (party.equals(known.self())
        || !known.knows(party)
        || known.party(party).kind() != Party.Kind.ISLAND) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, party + " is no other island of this federation");
    }
    return known;
  }

  void gather(String reader) {
    gatheredAt.put(reader, replica.loop().nanos());
  }

  /** The reader of a file that is being filled, and that would take packets for this island. */
  @Nullable String readerFor(String destination) {
    if (gatheredAt.isEmpty()) {
      return null;
    }
    gatheredAt.values().removeIf(at -> replica.loop().nanos() - at > GATHER_NANOS);
    return gatheredAt.keySet().stream()
        .sorted()
        .filter(reader -> leadsBy(reader, destination))
        .findFirst()
        .orElse(null);
  }

  /** Whether a file for one island takes the packets for a destination. */
  public boolean leadsBy(String reader, String destination) {
    return leadsBy(reader, destination, topology.get(), replica.clock().now());
  }

  private static boolean leadsBy(String reader, String destination, Topology known, long now) {
    return destination.equals(reader)
        || known.routes().route(known.self(), destination, now).stream()
            .flatMap(route -> route.hops().stream())
            .anyMatch(hop -> hop.to().equals(reader));
  }

  /** Rises whenever a packet is added that a file for this island may take. */
  public long written(String reader) {
    return custody.lanes().stream()
        .filter(lane -> lane.shared() || leadsBy(reader, lane.destination()))
        .mapToLong(custody::next)
        .sum();
  }

  public Load load(String reader) {
    return new Load(reader);
  }

  /** The command that takes in one part of a file. Any thread may call. */
  public static TransportCommand command(Topology known, String from, PacketFile.Part part) {
    if (part.note() != null) {
      Note note = Cbor.decode(part.note(), Note.class);
      return new TransportCommand.Receipted(from, note.own, note.receipt);
    }
    Reassembly assembly = new Reassembly(known);
    for (byte[] packet : part.packets()) {
      if (MulticastPacket.of(Packet.read(packet)).label().source() == 0) {
        throw Refusal.invalid("a packet in the file has no source");
      }
      assembly.add(new Arrival(from, 0, 0, packet));
    }
    TransportCommand.Admit opened = assembly.finish(0, _ -> false);
    return new TransportCommand.Carried(opened.runs(), opened.sealed());
  }

  /** A restore gives the places in custody to other packets, so it voids earlier receipts. */
  void apply(TransportCommand.Receipted end) {
    Manifest last = receipt(end.from());
    if (last == null || last.epoch != end.taken().epoch || last.position < end.taken().position) {
      replica.store().put(key(end.from()), Cbor.encode(end.taken()));
    }
    Manifest receipt = end.receipt();
    if (receipt != null
        && receipt.epoch == replica.epoch()
        && receipt.position <= replica.position()) {
      custody.release(receipt.packets);
    }
  }

  private @Nullable Manifest receipt(String party) {
    byte[] row = replica.store().get(key(party));
    return row == null ? null : Cbor.decode(row, Manifest.class);
  }

  private static byte[] key(String party) {
    return Keyspace.POST.key(RECEIPTS).text(party).toBytes();
  }
}
