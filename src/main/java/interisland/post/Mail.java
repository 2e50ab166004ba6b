package interisland.post;

import static interisland.post.Correspondents.inboxKey;
import static interisland.post.Correspondents.outboxKey;
import static java.util.Objects.requireNonNull;

import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.health.FadingAlarms;
import interisland.link.Custody;
import interisland.link.Lane;
import interisland.link.Parcel;
import interisland.link.Ranges;
import interisland.link.Topology;
import interisland.link.Transit;
import interisland.state.Replica;
import interisland.trust.Keyring;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Letters to and from other islands, as replicated state. A letter is cut into pieces that each
 * fill a parcel. A piece stays in the outbox until a receipt covers it, and in the inbox until its
 * letter is whole and next in order. The state loop owns it.
 *
 * <p>Streams belong to a pair of epochs. Before an island has heard the other's it names none, and
 * such pieces stay valid, so first contact needs no round trip. On meeting a later epoch it starts
 * its streams again, marked as renewed, and those replace any unmarked ones at the receiver.
 */
final class Mail {
  static final List<Post.Channel> CHANNELS = List.of(Post.Channel.values());
  static final int RECEIPT_PRIORITY = 0;

  /** Pieces further ahead of delivery, about 2.6 GB, are dropped and come again. */
  static final long MAX_AHEAD = 2_000_000;

  /** Room is left for the largest node numbers, epochs and piece numbers. */
  static final int PIECE_BYTES = Parcel.MAX_BYTES - 12 - Keyring.SEAL_OVERHEAD_BYTES - 26;

  static final int MAX_LETTER_PIECES =
      1 + Math.ceilDiv(Post.MAX_LETTER_BYTES, Circulars.PIECE_BYTES);
  private static final int RECEIPT_BYTES_PER_CHANNEL = 200;

  private static final int LEAST_WORK = 256;

  /** Nobody waits on one letter of a feed, so a command takes this many times more of them. */
  private static final int FEED_DISCOUNT = 4;

  private static final List<Post.Channel> BY_PRIORITY =
      CHANNELS.stream().sorted(Comparator.comparingInt(Mail::priority)).toList();

  private static final Logger LOG = LoggerFactory.getLogger(Mail.class);

  private final Replica replica;
  private final KeyAlarms keyAlarms;
  private final Correspondents correspondents;
  private final Enclosures enclosures;
  private final Supplier<Topology> topology;
  private final Custody custody;
  private final BiConsumer<Lane, Long> offer;
  private final Map<Post.Channel, Post.Reader> readers = new EnumMap<>(Post.Channel.class);
  private final FadingAlarms badLetters;
  private long budget;
  private long spent;

  Mail(
      Replica replica,
      Correspondents correspondents,
      Supplier<Topology> topology,
      Custody custody,
      BiConsumer<Lane, Long> offer) {
    this.replica = replica;
    this.correspondents = correspondents;
    this.topology = topology;
    this.custody = custody;
    this.offer = offer;
    enclosures = new Enclosures(replica.store(), this::keep);
    keyAlarms = new KeyAlarms(replica.alarms());
    badLetters = new FadingAlarms(replica.alarms(), "bad-letter", Transit.QUIET_MS);
  }

  void clearOldAlarms() {
    keyAlarms.clearOld(replica.clock().now());
    badLetters.clearOld(replica.clock().now());
  }

  static int priority(Post.Channel channel) {
    return 1 + (channel == Post.Channel.BULK ? Post.Channel.DELTA : channel).code();
  }

  static boolean isAwaited(Post.Channel channel) {
    return channel == Post.Channel.REQUEST || channel == Post.Channel.REPLY;
  }

  void listen(Post.Channel channel, Post.Reader reader) {
    readers.put(channel, reader);
  }

  void send(String to, Post.Channel channel, byte[] letter) {
    Correspondent them = correspondents.change(to);
    List<byte[]> pieces = cut(letter, PIECE_BYTES);
    for (int i = 0; i < pieces.size(); i++) {
      post(them, append(them, channel, pieces.get(i), i == pieces.size() - 1));
    }
  }

  /** Even an empty letter has one piece. */
  static List<byte[]> cut(byte[] letter, int pieceBytes) {
    List<byte[]> pieces = new ArrayList<>();
    for (int at = 0; at < letter.length || at == 0; at += pieceBytes) {
      pieces.add(Arrays.copyOfRange(letter, at, Math.min(letter.length, at + pieceBytes)));
    }
    return pieces;
  }

  /** Puts a stream's next piece in the outbox. It is for the caller to send it. */
  Sheet.Piece append(Correspondent them, Post.Channel channel, byte[] bytes, boolean last) {
    if (them.unansweredSince == 0) {
      them.unansweredSince = replica.time();
    }
    Correspondent.Streams streams = them.on(channel);
    if (streams.unacknowledged.isEmpty()) {
      streams.stalledSince = replica.time();
    }
    streams.unacknowledged.add(streams.next);
    return putInOutbox(
        them, new Sheet.Piece(them.outgoingRenewed, channel, streams.next++, last, bytes));
  }

  void resend(String to, Post.Channel channel, long from, long end) {
    Correspondent them = correspondents.change(to);
    if (from <= them.on(channel).settled()) {
      them.on(channel).stalledSince = replica.time();
    }
    for (Ranges.Run run : them.on(channel).unacknowledged.within(from, end)) {
      for (long number = run.from(); number < run.to(); number++) {
        post(them, unacknowledged(them, channel, number));
      }
    }
  }

  /** A piece of a shared body enters the outbox only when it is sent again. */
  private Sheet.Piece unacknowledged(Correspondent them, Post.Channel channel, long number) {
    byte[] stored = replica.store().get(outboxKey(them, channel, number));
    if (stored == null) {
      return putInOutbox(them, correspondents.bodies.piece(them, channel, number));
    }
    byte[] bytes = Arrays.copyOfRange(stored, 1, stored.length);
    return new Sheet.Piece(them.outgoingRenewed, channel, number, stored[0] == 1, bytes);
  }

  private Sheet.Piece putInOutbox(Correspondent them, Sheet.Piece piece) {
    byte[] stored = new ByteWriter().u8(piece.last() ? 1 : 0).raw(piece.bytes()).toBytes();
    replica.store().put(outboxKey(them, piece.channel(), piece.number()), stored);
    return piece;
  }

  void acknowledge(String island) {
    Correspondent them = correspondents.change(island);
    if (them.owesRestart) {
      announceRestart(them);
    }
    them.owesReceipt = false;
    List<byte[]> channels =
        them.channels.stream()
            .map(each -> each.received.toBytes(RECEIPT_BYTES_PER_CHANNEL))
            .toList();
    List<Long> settled = them.channels.stream().map(Correspondent.Streams::settled).toList();
    post(them, RECEIPT_PRIORITY, false, new Sheet.Receipt(them.incomingRenewed, channels, settled));
  }

  /** Takes a parcel for this island, which may hold anything. */
  void receive(Parcel parcel) {
    Topology known = topology.get();
    String from = known.name(parcel.source()).orElse(null);
    if (from == null) {
      replica
          .alarms()
          .raise(
              "unknown-party",
              "post",
              "node " + parcel.source() + " writes, but is not in the federation");
      return;
    }
    byte[] plain = known.keyring().open(from, Sheet.context(), parcel.sealed()).orElse(null);
    if (plain == null) {
      if (known.keyring().namesRetiredKey(from, parcel.sealed())) {
        keyAlarms.underRetiredKey(from, replica.clock().now());
      } else {
        keyAlarms.underUnknownKey(from, replica.clock().now());
      }
      return;
    }
    keyAlarms.opened(from);
    try {
      receive(correspondents.change(from), Sheet.read(plain), this::keep);
    } catch (MalformedException e) {
      badLetters.raise(from, String.valueOf(e.getMessage()), replica.clock().now());
    }
  }

  /** Takes an enclosure for this island, of which not even the source is proven. */
  void receive(long source, byte[] enclosure) {
    String from = topology.get().name(source).filter(correspondents::has).orElse(null);
    try {
      enclosures.receive(from == null ? null : correspondents.change(from), enclosure);
    } catch (MalformedException e) {
      badLetters.raise(requireNonNull(from), String.valueOf(e.getMessage()), replica.clock().now());
    }
  }

  /** Takes what was opened, and delivers a bounded number of letters, down to this channel. */
  void deliver(List<Run> runs, Post.Channel lowest) {
    budget = Post.WORK_A_COMMAND;
    runs.forEach(this::receive);
    List<Correspondent> ready =
        correspondents.busy().stream().filter(Correspondent::hasLetter).toList();
    for (Post.Channel channel : BY_PRIORITY.subList(0, BY_PRIORITY.indexOf(lowest) + 1)) {
      for (Correspondent each : ready) {
        Correspondent them = correspondents.change(each.island);
        while (budget > 0 && them.on(channel).hasWholeLetter()) {
          deliverKept(them, channel);
        }
      }
    }
  }

  void spend(long work) {
    spent += replica.format() > 1 ? work : 0;
  }

  private void receive(Run run) {
    if (!topology.get().knows(run.from())) {
      return; // it has left the federation since
    }
    keyAlarms.opened(run.from());
    try {
      receive(
          correspondents.change(run.from()),
          Sheet.read(run.sheet()),
          (them, piece) -> take(them, run, piece));
    } catch (MalformedException e) {
      badLetters.raise(run.from(), String.valueOf(e.getMessage()), replica.clock().now());
    }
  }

  /** A whole letter that is next goes straight to its reader, and never into the store. */
  private void take(Correspondent them, Run run, Sheet.Piece joined) {
    Correspondent.Streams streams = them.on(joined.channel());
    long end = joined.number() + run.pieces();
    if (budget > 0
        && joined.last()
        && joined.renewed() == them.incomingRenewed
        && joined.number() == streams.delivered
        && streams.received.count(joined.number(), end) == 0) {
      them.owesReceipt = true;
      streams.received.add(joined.number(), end);
      hand(them, joined.channel(), end, joined.bytes());
    } else {
      run.split(joined).forEach(piece -> keep(them, piece));
    }
  }

  private void receive(
      Correspondent them, Sheet sheet, BiConsumer<Correspondent, Sheet.Piece> pieces) {
    if (sheet.epoch() < them.theirEpoch) {
      return;
    }
    if (sheet.epoch() > them.theirEpoch && them.theirEpoch != 0) {
      correspondents.restart(them, true);
    }
    them.theirEpoch = sheet.epoch();
    if (replica.format() > 1 && sheet.format() > 1) {
      them.theirFormat = Math.max(them.theirFormat, sheet.format());
    }
    them.heardAt = replica.time();
    them.unansweredSince = 0;
    if (them.owesRestart) {
      announceRestart(them);
    }
    if (sheet.theirEpoch() != 0 && sheet.theirEpoch() != them.announcedEpoch()) {
      // It was meant for an earlier life of ours, and a receipt tells them of this one.
      them.owesReceipt |= sheet.theirEpoch() < them.announcedEpoch();
      if (sheet.theirEpoch() > them.announcedEpoch()) {
        replica
            .alarms()
            .raise(
                "old-epoch",
                them.island,
                "it has met a later epoch of this island, " + sheet.theirEpoch());
      }
      return;
    }
    switch (sheet.body()) {
      case Sheet.Piece piece -> pieces.accept(them, piece);
      case Sheet.Cover cover -> {
        if (keep(them, cover.head())) {
          enclosures.covered(them, cover);
        }
      }
      case Sheet.Receipt receipt -> discharge(them, receipt);
    }
  }

  /** Returns whether the piece is new. */
  private boolean keep(Correspondent them, Sheet.Piece piece) {
    them.owesReceipt = true;
    if (piece.renewed() && !them.incomingRenewed) {
      correspondents.restartIncoming(them, true);
    }
    Correspondent.Streams streams = them.on(piece.channel());
    if (piece.renewed() == them.incomingRenewed
        && !streams.received.contains(piece.number())
        && piece.number() < streams.delivered + MAX_AHEAD) {
      replica.store().put(inboxKey(them, piece.channel(), piece.number()), piece.bytes());
      streams.received.add(piece.number());
      if (piece.last()) {
        streams.ends.add(piece.number());
      }
      return true;
    }
    return false;
  }

  private void discharge(Correspondent them, Sheet.Receipt receipt) {
    them.receipts++;
    if (showsRollback(them, receipt)) {
      startOver(them);
      return;
    }
    if (receipt.renewed() != them.outgoingRenewed) {
      return;
    }
    for (Post.Channel channel : CHANNELS) {
      long settled = them.on(channel).settled();
      for (Ranges.Run kept : Ranges.read(receipt.channels().get(channel.code())).runs()) {
        for (Ranges.Run run : them.on(channel).unacknowledged.remove(kept.from(), kept.to())) {
          Custody.deleteRun(replica.store(), number -> outboxKey(them, channel, number), run);
        }
      }
      if (them.on(channel).settled() > settled) {
        them.on(channel).stalledSince = replica.time();
        correspondents.bodies.release(them, channel, settled, them.on(channel).settled());
      }
    }
  }

  /** Whether they hold a piece that we have not written, or we lack one that we acknowledged. */
  private static boolean showsRollback(Correspondent them, Sheet.Receipt receipt) {
    for (Post.Channel channel : CHANNELS) {
      Correspondent.Streams streams = them.on(channel);
      Ranges kept = Ranges.read(receipt.channels().get(channel.code()));
      if (receipt.settled().get(channel.code()) > streams.received.firstAbsent(0)
          || (receipt.renewed() == them.outgoingRenewed
              && !kept.within(streams.next, Ranges.LIMIT).isEmpty())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Our whole island has gone back in time unnoticed. Its piece numbers would repeat and its gaps
   * never fill, so the streams start again as after a restore, and the feeds compare their heads.
   */
  private void startOver(Correspondent them) {
    replica
        .alarms()
        .raise(
            "rolled-back",
            them.island,
            "it remembers letters that this island has forgotten, so all our disks went back in"
                + " time. Serials and tickets may repeat: back up and restore, for a new epoch");
    them.startedOverAt = Math.max(them.announcedEpoch() + 1, replica.time());
    correspondents.restart(them, false);
    them.owesReceipt = true;
    announceRestart(them);
  }

  private void deliverKept(Correspondent them, Post.Channel channel) {
    Correspondent.Streams streams = them.on(channel);
    Ranges.Run pieces = new Ranges.Run(streams.delivered, streams.ends.first() + 1);
    boolean tooLong = pieces.to() - pieces.from() > MAX_LETTER_PIECES;
    ByteWriter letter = new ByteWriter();
    for (long number = pieces.from(); number < pieces.to() && !tooLong; number++) {
      letter.raw(requireNonNull(replica.store().get(inboxKey(them, channel, number))));
    }
    Custody.deleteRun(replica.store(), number -> inboxKey(them, channel, number), pieces);
    hand(them, channel, pieces.to(), tooLong ? null : letter.toBytes());
  }

  /** Delivers the letter that ends before this piece. Null stands for one that is too long. */
  private void hand(Correspondent them, Post.Channel channel, long end, byte @Nullable [] letter) {
    Correspondent.Streams streams = them.on(channel);
    streams.ends.remove(0, end);
    streams.delivered = end;
    streams.awaited.removeIf(rest -> rest.number() < end);
    Post.Reader reader = readers.get(channel);
    spent = Math.max(LEAST_WORK, letter == null ? 0 : letter.length);
    try {
      if (letter == null || reader == null) {
        throw new MalformedException(letter == null ? "it is too long" : "nothing here reads them");
      }
      reader.read(them.island, letter);
    } catch (UncheckedIOException e) {
      throw e; // our own disk: other nodes will not have skipped the letter
    } catch (RuntimeException e) {
      LOG.warn("discarded a {} letter from {}", channel, them.island, e);
      badLetters.raise(
          them.island,
          "a " + channel + " letter was discarded, and is asked for again: " + e.getMessage(),
          replica.clock().now());
      if (reader != null && replica.format() > 1) {
        reader.discarded(them.island);
      }
    }
    boolean feed = channel == Post.Channel.DELTA || channel == Post.Channel.COPY;
    budget -= feed && replica.format() > 1 ? spent / FEED_DISCOUNT : spent;
  }

  byte[] seal(Correspondent them, Sheet.Body body) {
    return topology.get().keyring().seal(them.island, Sheet.context(), sheet(them, body).toBytes());
  }

  private Sheet sheet(Correspondent them, Sheet.Body body) {
    return new Sheet(them.announcedEpoch(), them.theirEpoch, replica.format(), body);
  }

  private void post(Correspondent them, Sheet.Piece piece) {
    post(them, priority(piece.channel()), isAwaited(piece.channel()), piece);
  }

  private void post(Correspondent them, int priority, boolean awaited, Sheet.Body body) {
    Topology known = topology.get();
    if (!known.knows(them.island)) {
      replica
          .alarms()
          .raise("no-key", them.island, "letters wait for it, but no key is listed for it");
      return;
    }
    replica.alarms().clear("no-key", them.island);
    Lane lane = new Lane(priority, them.island, known.self());
    if (replica.format() > 1 && body instanceof Sheet.Piece piece) {
      offer.accept(
          lane,
          custody.addReference(lane, Outgoing.reference(them.island, sheet(them, piece), piece)));
    } else {
      long self = known.number(known.self());
      Parcel parcel =
          new Parcel(self, known.number(them.island), priority, awaited, 0, seal(them, body));
      offer.accept(lane, custody.add(lane, parcel));
    }
  }

  private void announceRestart(Correspondent them) {
    them.owesRestart = false;
    readers.values().stream().distinct().forEach(reader -> reader.restarted(them.island));
  }
}
