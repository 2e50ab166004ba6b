package interisland.post;

import interisland.codec.ByteWriter;
import interisland.link.Crate;
import interisland.link.Sorter;
import interisland.link.Topology;
import interisland.state.Replica;
import interisland.trust.Chain;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Writes letters that differ only in their heads, so that the body crosses each link once. Every
 * island's stream gets ordinary pieces, so receipts and resends know nothing of this. It runs only
 * while a command is applied.
 */
final class Circulars {
  static final int PIECE_BYTES = Crate.MAX_ENCLOSURE_BYTES - Chain.HASH_BYTES;

  /** A shorter body costs little more than a cover, and saves each last hop a second parcel. */
  private static final int WORTH_ENCLOSING_BYTES = 200;

  private final Replica replica;
  private final Mail mail;
  private final Correspondents correspondents;

  Circulars(Replica replica, Mail mail, Correspondents correspondents) {
    this.replica = replica;
    this.mail = mail;
    this.correspondents = correspondents;
  }

  /**
   * Posts the letters that share no way, and returns the others' parcels for the caller to send.
   */
  List<Sorter.Sorted> send(
      SortedMap<String, byte[]> heads, Post.Channel channel, byte[] body, Sorter sorter) {
    Topology known = sorter.topology();
    Map<String, List<String>> byWay = new TreeMap<>();
    for (String to : heads.size() > 1 ? heads.keySet() : List.<String>of()) {
      sorter
          .next(to, known.self())
          .filter(_ -> known.knows(to))
          .ifPresent(way -> byWay.computeIfAbsent(way, _ -> new ArrayList<>()).add(to));
    }
    SortedMap<String, byte[]> together = new TreeMap<>(heads);
    together
        .keySet()
        .retainAll(
            byWay.values().stream().filter(all -> all.size() > 1).flatMap(List::stream).toList());
    heads.forEach(
        (to, head) -> {
          if (!together.containsKey(to)) {
            mail.send(to, channel, join(head, body));
          }
        });
    return together.isEmpty()
        ? List.of()
        : write(together, channel, body, known).stream()
            .flatMap(crate -> sorter.sort(crate, known.self(), 0).stream())
            .toList();
  }

  /** The crate of sheets, and then one for each enclosure. */
  private List<Crate> write(
      SortedMap<String, byte[]> heads, Post.Channel channel, byte[] body, Topology known) {
    List<byte[]> pieces = Mail.cut(body, PIECE_BYTES);
    Chain.Encrypted text =
        body.length < WORTH_ENCLOSING_BYTES
            ? null
            : known.keyring().encrypt(occasion(heads.firstKey(), channel), pieces);
    boolean once = text != null && replica.format() > 1;
    long shared = once ? correspondents.bodies.keep(pieces, heads.size()) : 0;
    List<Crate.Addressee> sheets = new ArrayList<>();
    heads.forEach(
        (to, head) -> {
          Correspondent them = correspondents.change(to);
          Sheet.Body sheet;
          if (text == null) {
            sheet = mail.append(them, channel, join(head, body), true);
          } else {
            sheet = new Sheet.Cover(mail.append(them, channel, head, false), text.chain());
            if (once) {
              correspondents.bodies.append(them, channel, shared, pieces.size());
            }
            for (int i = 0; !once && i < pieces.size(); i++) {
              var _ = mail.append(them, channel, pieces.get(i), i == pieces.size() - 1);
            }
          }
          sheets.add(new Crate.Addressee(known.number(to), mail.seal(them, sheet)));
        });
    Crate first = Crate.ofSheets(known.number(known.self()), Mail.priority(channel), sheets);
    List<Crate> crates = new ArrayList<>(List.of(first));
    if (text != null) {
      text.links().forEach(link -> crates.add(first.enclosing(link)));
    }
    return crates;
  }

  /** Differs for each letter, so that one body never gives the same enclosures twice. */
  private byte[] occasion(String island, Post.Channel channel) {
    Correspondent them = correspondents.change(island);
    ByteWriter out = new ByteWriter().text(island).u8(channel.code());
    out.varint(them.announcedEpoch()).varint(them.theirEpoch);
    return out.varint(them.on(channel).next).toBytes();
  }

  private static byte[] join(byte[] head, byte[] body) {
    return new ByteWriter().raw(head).raw(body).toBytes();
  }
}
