package interisland.cluster.log;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;

/** What a log entry holds. The first byte of its encoding is its kind. */
public sealed interface Operation {
  int NEW_TERM = 0;
  int VOTERS = 1;
  int OPEN = 2;
  int BATCH = 3;
  int VERDICT = 4;
  int COMPARE = 5;
  int REPLACING = 6;
  int SWITCH = 7;

  byte[] encode();

  /** A new leader's first entry. */
  record NewTerm() implements Operation {
    @Override
    public byte[] encode() {
      return new byte[] {NEW_TERM};
    }
  }

  /** The voters after one was added or removed. */
  record Voters(List<Member> voters, Member changed) implements Operation {
    @Override
    public byte[] encode() {
      return Members.write(Members.writeAll(new ByteWriter().u8(VOTERS), voters), changed)
          .toBytes();
    }
  }

  /** Ends a member's session and starts another, which is named by this entry's position. */
  record Open(Member member, long nonce) implements Operation {
    @Override
    public byte[] encode() {
      return Members.write(new ByteWriter().u8(OPEN), member).u64(nonce).toBytes();
    }
  }

  /** Applies only as the next of its session, so that it can be sent any number of times. */
  record Batch(Member member, long session, long number, long time, List<Item> items)
      implements Operation {
    @Override
    public byte[] encode() {
      ByteWriter out =
          Members.write(new ByteWriter().u8(BATCH), member)
              .varint(session)
              .varint(number)
              .u64(time)
              .varint(items.size());
      items.forEach(item -> out.u8(Item.KINDS.indexOf(item.kind())).sized(item.bytes()));
      return out.toBytes();
    }
  }

  /**
   * What became of an earlier entry on one node, once it has failed on some.
   *
   * @param needed on how many voters it must have failed to be skipped; 0 if this one applied it,
   *     and {@link #ASKS} if it casts no vote
   * @param ordered whether an operator ordered the skip
   */
  record Verdict(Member member, long position, int needed, boolean ordered) implements Operation {
    /** The entry failed here, but may have been shown. Whoever applied it should say so. */
    public static final int ASKS = 255;

    boolean applied() {
      return needed == 0;
    }

    @Override
    public byte[] encode() {
      return Members.write(new ByteWriter().u8(VERDICT), member)
          .varint(position)
          .u8(needed)
          .u8(ordered ? 1 : 0)
          .toBytes();
    }
  }

  /**
   * Has every node digest one slice of its state. It belongs to no session, so that even a node
   * whose sessions have gone wrong takes part.
   *
   * @param turn selects the slice of the zones
   * @param starts the first keys of the store's slices, for the tables that do not start over
   */
  record Compare(long turn, List<byte[]> starts) implements Operation {
    @Override
    public byte[] encode() {
      return write(new ByteWriter().u8(COMPARE)).toBytes();
    }

    public ByteWriter write(ByteWriter out) {
      out.varint(turn);
      starts.forEach(out::sized);
      return out;
    }

    public static Compare read(ByteReader in) {
      Compare slice = new Compare(in.varint(), new ArrayList<>());
      while (in.remaining() > 0) {
        slice.starts.add(in.sized());
      }
      return slice;
    }
  }

  /** Precedes the first step of a replacement; see {@link ReplaceNotes}. */
  record Replacing(String leaving, Member joining) implements Operation {
    @Override
    public byte[] encode() {
      return write(new ByteWriter().u8(REPLACING)).toBytes();
    }

    public ByteWriter write(ByteWriter out) {
      return Members.write(out.text(leaving), joining);
    }

    public static Replacing read(ByteReader in) {
      return new Replacing(in.text(), Members.read(in));
    }
  }

  /** Ends the work of the present format's program. A later format's applies what follows. */
  record Switch(int format) implements Operation {
    @Override
    public byte[] encode() {
      return new ByteWriter().u8(SWITCH).u8(format).toBytes();
    }
  }

  /** One piece of a batch. */
  record Item(Kind kind, byte[] bytes) {
    /** The kinds, by their codes in the log. */
    private static final List<Kind> KINDS = List.of(Kind.COMMAND, Kind.PART, Kind.BARRIER);

    public enum Kind {
      /** A whole command, or the end of one whose parts came before. */
      COMMAND,
      PART,
      BARRIER
    }
  }

  static Operation decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return switch (in.u8()) {
      case NEW_TERM -> new NewTerm();
      case VOTERS -> new Voters(Members.readAll(in), Members.read(in));
      case OPEN -> new Open(Members.read(in), in.u64());
      case BATCH -> new Batch(Members.read(in), in.varint(), in.varint(), in.u64(), items(in));
      case VERDICT ->
          new Verdict(Members.read(in), in.varint(), in.u8(), in.remaining() > 0 && in.u8() != 0);
      case COMPARE -> Compare.read(in);
      case REPLACING -> Replacing.read(in);
      case SWITCH -> new Switch(in.u8());
      default -> throw new MalformedException("an unknown kind of log entry");
    };
  }

  private static List<Item> items(ByteReader in) {
    List<Item> items = new ArrayList<>();
    for (int left = in.count(in.remaining()); left > 0; left--) {
      items.add(new Item(Item.KINDS.get(in.count(Item.KINDS.size() - 1)), in.sized()));
    }
    return items;
  }
}
