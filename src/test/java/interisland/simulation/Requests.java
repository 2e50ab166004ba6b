package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.bundle.Bundle;
import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.dns.Name;
import interisland.link.Parcel;
import interisland.trust.CheapCurves;
import interisland.trust.Keyring;
import interisland.trust.PartyKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Reads the requests that leave each island, off the wire and by the documented formats (P7). A
 * piece that the link or the post repeats is the same request.
 */
final class Requests {
  private record Stream(String from, String to, long epoch, long renewedFor) {}

  private record Asked(Stream stream, Name name) {}

  private static final byte[] SHEET_CONTEXT = {0x70, 1};
  private static final int SOURCE_FRAME = 0x10;
  private static final int REQUEST = 2;
  private static final int REPLY = 3;
  private static final int LAST_PIECE = 0x08;
  private static final int RENEWED = 0x10;

  /** Set once held names may have been dropped. A name must then only wait for a reply. */
  boolean namesMayGo;

  long names;
  private final World world;
  private final Model model;
  private final Referee referee;
  private final Map<String, List<PartyKey>> keys = new HashMap<>();
  private final Map<String, Keyring> keyrings = new HashMap<>();
  private final Map<Stream, NavigableMap<Long, byte[]>> pieces = new HashMap<>();
  private final Map<Stream, Long> nextPiece = new HashMap<>();
  private final Map<Stream, ByteWriter> letters = new HashMap<>();
  private final Map<List<String>, Long> replies = new HashMap<>();

  /** For each name, how many reply datagrams its origin had sent when it was last requested. */
  private final Map<Asked, Long> asked = new HashMap<>();

  Requests(World world, Model model, Referee referee) {
    this.world = world;
    this.model = model;
    this.referee = referee;
    world.sites().forEach(site -> addKey(site.name(), CheapCurves.key(site.name())));
    world.space.tap = (party, datagram) -> referee.guard(() -> read(party, datagram));
  }

  /** Notes a key that an island may come to use. */
  void addKey(String island, PartyKey key) {
    keys.computeIfAbsent(island, _ -> new ArrayList<>()).add(key);
    keyrings.clear();
  }

  private Keyring keyring(String island) {
    return keyrings.computeIfAbsent(
        island,
        _ -> {
          Map<String, List<String>> listed = new HashMap<>();
          keys.forEach(
              (party, its) ->
                  listed.put(party, its.stream().map(key -> key.publicKey().text()).toList()));
          return new Keyring(island, requireNonNull(keys.get(island)), listed);
        });
  }

  private void read(String sender, byte[] datagram) {
    ByteReader frame = new ByteReader(Bundle.decode(datagram).payload());
    if (frame.u8() != SOURCE_FRAME) {
      return;
    }
    frame.u32();
    frame.varint();
    frame.varint();
    Parcel parcel = Parcel.read(frame.raw(frame.remaining() - Keyring.MAC_BYTES));
    String to = party(parcel.destination());
    byte[] plain =
        party(parcel.source()).equals(sender) && keys.containsKey(to) && keys.containsKey(sender)
            ? keyring(to).open(sender, SHEET_CONTEXT, parcel.sealed()).orElse(null)
            : null;
    if (plain == null) {
      return;
    }
    ByteReader sheet = new ByteReader(plain);
    long epoch = sheet.varint();
    long theirEpoch = sheet.varint();
    int kind = sheet.u8();
    Stream stream = new Stream(sender, to, epoch, (kind & RENEWED) == 0 ? 0 : theirEpoch);
    if ((kind & 7) == REPLY) {
      replies.merge(List.of(sender, to), 1L, Long::sum);
    } else if ((kind & 7) == REQUEST) {
      long number = sheet.varint();
      byte[] piece =
          new ByteWriter().u8(kind & LAST_PIECE).raw(sheet.raw(sheet.remaining())).toBytes();
      byte[] earlier =
          pieces.computeIfAbsent(stream, _ -> new TreeMap<>()).putIfAbsent(number, piece);
      referee.require(
          earlier == null || Arrays.equals(earlier, piece),
          Invariant.P7_ONE_REQUEST,
          () -> stream + " has two pieces numbered " + number);
      assemble(stream);
    }
  }

  private void assemble(Stream stream) {
    var known = requireNonNull(pieces.get(stream));
    for (byte[] piece; (piece = known.get(nextPiece.getOrDefault(stream, 0L))) != null; ) {
      nextPiece.merge(stream, 1L, Long::sum);
      ByteWriter letter =
          letters
              .computeIfAbsent(stream, _ -> new ByteWriter())
              .raw(Arrays.copyOfRange(piece, 1, piece.length));
      if (piece[0] == LAST_PIECE) {
        letters.remove(stream);
        readLetter(stream, new ByteReader(letter.toBytes()));
      }
    }
  }

  private void readLetter(Stream stream, ByteReader letter) {
    letter.u8();
    while (letter.remaining() > 0) {
      boolean forget = letter.varint() == 1;
      Name name = Name.fromWire(letter.sized());
      if (forget) {
        letter.sized();
        continue;
      }
      names++;
      long replied = replies.getOrDefault(List.of(stream.to, stream.from), 0L);
      Long before = asked.get(new Asked(stream, name));
      // On meeting a restored origin all is asked again, but the first request may be answered yet.
      Long first = asked.get(new Asked(new Stream(stream.from, stream.to, stream.epoch, 0), name));
      asked.put(new Asked(stream, name), before == null && first != null ? first : replied);
      boolean mayRepeat =
          namesMayGo
              || name.toString().startsWith(Workload.UNSURE)
              || model.enclosing(name).isEmpty();
      referee.require(
          before == null || (mayRepeat && replied > before),
          Invariant.P7_ONE_REQUEST,
          () -> stream.from + " asked " + stream.to + " for " + name + " again");
    }
  }

  private String party(long number) {
    return world.federation().parties().get((int) number - 1).name();
  }
}
