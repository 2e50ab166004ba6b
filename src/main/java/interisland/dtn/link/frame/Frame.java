package interisland.dtn.link.frame;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.federation.plan.Leg;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one bundle carries between neighbouring custodians. A sender numbers its packets within a
 * session, whose number it draws at random; a packet sent again is a new symbol.
 */
public sealed interface Frame {
  /** A frame begins with this plus its kind. */
  int HEAD = LinkVersion.NUMBER << 4;

  /**
   * A packet as it is.
   *
   * @param floor the sender no longer asks about symbols below this
   */
  record Source(int session, long sequence, long floor, byte[] packet) implements Frame {}

  /** A packet that no code covers. The same bundle may come again, as one of its {@code Copies}. */
  record Lone(Source source) implements Frame {}

  /**
   * A packet that nothing repairs, and that is reported once.
   *
   * @param rider the report on the receiver's own such packets
   */
  record Once(Source source, @Nullable Report rider) implements Frame {}

  /**
   * The exclusive or of about half of a run of symbols, each padded with zeros.
   *
   * @param lengths the exclusive or of their lengths
   */
  record Repair(int session, long start, int count, int seed, int lengths, byte[] sum)
      implements Frame {
    /** Which symbols are in the sum, by their distance from the start. The last always is. */
    public static BitSet terms(long start, int count, int seed) {
      long[] words = new long[Math.ceilDiv(count, Long.SIZE)];
      long state = start << 29 ^ (long) count << 16 ^ seed;
      for (int i = 0; i < words.length; i++) {
        // SplitMix64, spelled out because it is part of the format and the JDK's may change.
        state += 0x9e3779b97f4a7c15L;
        long word = (state ^ state >>> 30) * 0xbf58476d1ce4e5b9L;
        word = (word ^ word >>> 27) * 0x94d049bb133111ebL;
        words[i] = word ^ word >>> 31;
      }
      BitSet terms = BitSet.valueOf(words).get(0, count);
      terms.set(count - 1);
      return terms;
    }
  }

  /**
   * A {@link Repair} of one stripe: the symbols from the start on that are 2 ^ shift apart. With a
   * count of 1 it is that symbol again.
   */
  record Spare(int session, long start, int shift, int count, int seed, int lengths, byte[] sum)
      implements Frame {
    public static final int MAX_SEED = 0xfff;
    private static final int SEED_BITS = 12;

    public long last() {
      return start + ((count - 1L) << shift);
    }

    /** With the symbols numbered by their places in the stripe. */
    public Repair inStripe() {
      return new Repair(session, start >> shift, count, seed, lengths, sum);
    }
  }

  /**
   * The receiver's account of a session.
   *
   * @param arrived how many symbols came by themselves
   * @param missed how many did not, outages aside
   * @param seen one more than the highest symbol that came by itself, or 0
   * @param seenAt when that came, by the receiver's clock
   * @param unsaved the lowest symbol that has come and is not yet durable, or {@link Ranges#LIMIT}
   * @param kept durable symbols, as {@link Ranges}
   */
  record Report(
      int session, long arrived, long missed, long seen, long seenAt, long unsaved, byte[] kept)
      implements Frame {}

  /** Asks a silent neighbour for a sign of life, or gives one. */
  record Probe(boolean answer) implements Frame {}

  /**
   * A probe that may be answered outside the receiver's plan, as the sender's has a contact for
   * that.
   */
  record Invitation() implements Frame {}

  /**
   * An {@link Invitation} to a neighbour that is behind an agent, or has accepted one in vain. A
   * party at 0.5 takes it for a plain probe.
   *
   * @param via the node number of the party to which the answer is to be given
   * @param until when the contact with that party is about to end
   * @param unlessRun this run of the neighbour is not to answer outside its plan again
   */
  record Summons(long via, long until, int unlessRun) implements Frame {
    /** Asks only for what any summons or invitation gets: an answer by every way that is open. */
    public static final Summons WITHIN_PLAN = new Summons(0, 0, 0);
  }

  /**
   * A probe's answer from outside the plan.
   *
   * @param run a number that the answering process has drawn, and not 0
   */
  record Acceptance(int run) implements Frame {}

  /**
   * A probe's answer from a party whose disk has no room for these flows. It holds until the next
   * answer. A party at 0.7 takes it for a plain one.
   */
  record NoRoom(List<Flow> flows) implements Frame {}

  /** Asks whether the receiver reads {@link NoRoom}, or says that the sender does. */
  record Heeding(boolean answer) implements Frame {}

  /** For so long, a cap on the way on to that node has only its share for misses left. */
  record Ration(long destination, long forMs) implements Frame {}

  /** Tests one of several links to a neighbour. Its answer comes back by the same one. */
  record Echo(String via, long sentAt, boolean answer) implements Frame {}

  /** Tests whether a bundle of this size gets through. The bundle is padded, and never split. */
  record SizeProbe(int bytes) implements Frame {}

  /** A {@link SizeProbe} of so many bytes has come. */
  record SizeAnswer(int bytes) implements Frame {}

  /**
   * Asks for a {@link Count}. The sender had sent so many bytes at this time of its own. See {@code
   * FragmentMeter}.
   */
  record Mark(int flow, int trial, long bytes, long at) implements Frame {}

  /** When the mark came, by the receiver's clock, so many bytes had, with IP and UDP headers. */
  record Count(Mark mark, long bytes, long at) implements Frame {}

  /** Failed links that concern the receiver. Those that do not fit in a frame are left out. */
  record News(List<Outage> outages) implements Frame {}

  /** Several packets of one urgency, each as a {@link Source} or {@link Once}. */
  record Batch(List<Frame> frames) implements Frame {}

  /** Asks for the {@link News} again. */
  record Query() implements Frame {}

  /** For the connection by which it comes. */
  record Check(Challenge challenge) implements Frame {}

  /** Whether it carries packets, or their repair. */
  default boolean isData() {
    return this instanceof Source
        || this instanceof Lone
        || this instanceof Once
        || this instanceof Batch
        || this instanceof Repair
        || this instanceof Spare;
  }

  /** Whether an agent should pass it on ahead of bulk. */
  default boolean isUrgent() {
    return switch (this) {
      case Source source -> Packet.read(source.packet()).priority() < Packet.BULK_PRIORITY;
      case Once once -> once.source().isUrgent();
      case Batch batch -> batch.frames().getFirst().isUrgent();
      case Repair _ -> false; // an agent is given only the repair of bulk
      case SizeProbe _ -> false; // a mark would change its size
      default -> true;
    };
  }

  default byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    switch (this) {
      case Source source -> write(source, out.u8(HEAD));
      case Lone lone -> write(lone.source(), out.u8(HEAD | 9));
      case Once(Source source, Report rider) ->
          write(source, out.u8(HEAD | 10).sized(rider == null ? new byte[0] : rider.toBytes()));
      case Repair repair ->
          out.u8(HEAD | 1)
              .u32(repair.session())
              .varint(repair.start())
              .varint(repair.count())
              .u16(repair.seed())
              .u16(repair.lengths())
              .raw(repair.sum());
      case Spare spare ->
          out.u8(HEAD | 7)
              .u32(spare.session())
              .varint(spare.start())
              .varint(spare.count())
              .u16(spare.shift() << Spare.SEED_BITS | spare.seed())
              .u16(spare.lengths())
              .raw(spare.sum());
      case Report report ->
          out.u8(HEAD | 2)
              .u32(report.session())
              .varint(report.arrived())
              .varint(report.missed())
              .varint(report.seen())
              .varint(report.seenAt())
              .varint(report.unsaved() == Ranges.LIMIT ? 0 : report.unsaved() + 1)
              .raw(report.kept());
      case Probe probe -> out.u8(HEAD | (probe.answer() ? 4 : 3));
      case Summons(long via, long until, int unlessRun) ->
          out.u8(HEAD | 3).u8(1).varint(via).u64(until).u32(unlessRun);
      case Acceptance(int run) -> out.u8(HEAD | 4).u8(1).u32(run);
      case NoRoom(List<Flow> flows) -> {
        out.u8(HEAD | 4).u8(2).varint(flows.size());
        flows.forEach(flow -> out.varint(flow.destination()).u8(flow.priority()));
      }
      case Heeding(boolean answer) -> out.u8(HEAD | 15).u8(answer ? 6 : 5).u64(0);
      case Ration(long destination, long forMs) ->
          out.u8(HEAD | 15).u8(2).u64(destination).varint(forMs);
      case Echo(String via, long sentAt, boolean answer) ->
          out.u8(HEAD | 15).u8(answer ? 4 : 3).u64(sentAt).text(via);
      case Invitation _ -> out.u8(HEAD | 8);
      case News news -> write(news.outages(), out.u8(HEAD | 5));
      case SizeProbe probe -> out.u8(HEAD | 11).u16(probe.bytes());
      case SizeAnswer answer -> out.u8(HEAD | 12).u16(answer.bytes());
      case Mark mark -> write(mark, out.u8(HEAD | 14).u8(0));
      case Count count ->
          write(count.mark(), out.u8(HEAD | 14).u8(1)).varint(count.bytes()).varint(count.at());
      case Query _ -> out.u8(HEAD | 6);
      case Check(Challenge its) -> out.u8(HEAD | 15).u8(its.isAnswer() ? 1 : 0).u64(its.number());
      case Batch batch -> {
        out.u8(HEAD | 13);
        batch.frames().forEach(each -> out.sized(each.toBytes()));
      }
    }
    return out.toBytes();
  }

  private static void write(Source source, ByteWriter out) {
    out.u32(source.session())
        .varint(source.sequence())
        .varint(source.sequence() - source.floor())
        .raw(source.packet());
  }

  private static ByteWriter write(Mark mark, ByteWriter out) {
    return out.u32(mark.flow()).u32(mark.trial()).varint(mark.bytes()).varint(mark.at());
  }

  private static void write(List<Outage> outages, ByteWriter out) {
    for (Outage each : outages) {
      ByteWriter entry = new ByteWriter().text(each.leg().from()).text(each.leg().to());
      entry.varint(each.forMs()).u8(each.distance());
      if (out.size() + entry.size() <= Packet.MAX_BYTES) {
        out.raw(entry.toBytes());
      }
    }
  }

  private static List<Outage> outages(ByteReader in) {
    List<Outage> outages = new ArrayList<>();
    while (in.remaining() > 0) {
      outages.add(new Outage(new Leg(in.text(), in.text()), Ranges.number(in), in.u8()));
    }
    return outages;
  }

  static int version(byte[] bytes) {
    return new ByteReader(bytes).u8() >> 4;
  }

  /** Reads a frame of our {@link #version}. Gives null if it is of an unknown kind. */
  static @Nullable Frame read(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return switch (in.u8() - HEAD) {
      case 0 -> source(in);
      case 1 ->
          new Repair(in.u32(), Ranges.number(in), windowSize(in), in.u16(), in.u16(), rest(in));
      case 2 ->
          new Report(
              in.u32(),
              Ranges.number(in),
              Ranges.number(in),
              Ranges.number(in),
              Ranges.number(in),
              unsaved(in),
              rest(in));
      case 3 -> hasMore(in) ? new Summons(in.varint(), in.u64(), in.u32()) : new Probe(false);
      case 4 -> answer(in);
      case 5 -> new News(outages(new ByteReader(rest(in))));
      case 6 -> new Query();
      case 7 -> spare(in);
      case 8 -> new Invitation();
      case 9 -> new Lone(source(in));
      case 10 -> once(in);
      case 11 -> new SizeProbe(in.u16());
      case 12 -> new SizeAnswer(in.u16());
      case 13 -> batch(in);
      case 14 ->
          in.u8() == 0 ? mark(in) : new Count(mark(in), Ranges.number(in), Ranges.number(in));
      case 15 -> further(in);
      default -> null;
    };
  }

  /** This is the last kind that a head has room for, so its next byte tells further ones apart. */
  private static @Nullable Frame further(ByteReader in) {
    if (in.remaining() <= Long.BYTES) {
      return null;
    }
    int kind = in.u8();
    return switch (kind) {
      case 0, 1 -> new Check(new Challenge(in.u64(), kind == 1));
      case 2 -> new Ration(in.u64(), Ranges.number(in));
      case 3, 4 -> {
        long sentAt = in.u64();
        yield new Echo(in.text(), sentAt, kind == 4);
      }
      case 5, 6 -> {
        in.skip(Long.BYTES); // a shorter frame of this kind would be ignored
        yield new Heeding(kind == 6);
      }
      default -> null;
    };
  }

  private static Frame answer(ByteReader in) {
    return switch (in.remaining() > 0 ? in.u8() : 0) {
      case 1 -> new Acceptance(in.u32());
      case 2 -> new NoRoom(flows(in));
      default -> new Probe(true);
    };
  }

  private static List<Flow> flows(ByteReader in) {
    List<Flow> flows = new ArrayList<>();
    for (int left = in.count(Packet.MAX_BYTES); left > 0; left--) {
      flows.add(new Flow(in.varint(), in.u8()));
    }
    return flows;
  }

  private static boolean hasMore(ByteReader in) {
    return in.remaining() > 0 && in.u8() == 1;
  }

  private static Batch batch(ByteReader in) {
    List<Frame> frames = new ArrayList<>();
    do {
      byte[] bytes = in.sized();
      if (new ByteReader(bytes).u8() == (HEAD | 13)) {
        throw new MalformedException("a batch holds another");
      }
      Optional.ofNullable(read(bytes)).ifPresent(frames::add);
    } while (in.remaining() > 0);
    return new Batch(frames);
  }

  private static Mark mark(ByteReader in) {
    return new Mark(in.u32(), in.u32(), Ranges.number(in), Ranges.number(in));
  }

  private static Once once(ByteReader in) {
    byte[] rider = in.sized();
    return new Once(
        source(in), rider.length > 0 && rider[0] == (HEAD | 2) ? (Report) read(rider) : null);
  }

  private static Source source(ByteReader in) {
    int session = in.u32();
    long sequence = Ranges.number(in);
    return new Source(session, sequence, sequence - Ranges.number(in), rest(in));
  }

  private static Spare spare(ByteReader in) {
    int session = in.u32();
    long start = Ranges.number(in);
    int count = windowSize(in);
    int both = in.u16();
    int shift = both >> Spare.SEED_BITS;
    if (count > Sizes.MAX_STRIPE || Sizes.MAX_STRIPE << shift > Sizes.MAX_SYMBOLS) {
      throw new MalformedException("a spare repair covers too much");
    }
    return new Spare(session, start, shift, count, both & Spare.MAX_SEED, in.u16(), rest(in));
  }

  private static int windowSize(ByteReader in) {
    int count = in.count(Sizes.MAX_WINDOW);
    if (count == 0) {
      throw new MalformedException("a repair covers nothing");
    }
    return count;
  }

  private static long unsaved(ByteReader in) {
    long value = Ranges.number(in);
    return value == 0 ? Ranges.LIMIT : value - 1;
  }

  private static byte[] rest(ByteReader in) {
    if (in.remaining() > Packet.MAX_BYTES) {
      throw new MalformedException("a frame is too long");
    }
    return in.raw(in.remaining());
  }
}
