package interisland.consensus;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.consensus.ClusterStatus.Condition;
import interisland.health.Alarms.Alarm;
import java.util.ArrayList;
import java.util.List;

/**
 * A message with its sender, as it crosses the network.
 *
 * @param cluster the sender's, or zero if it has none yet
 */
record Envelope(long cluster, Member sender, Incarnation incarnation, Message message) {
  private static final int VERSION = 1;
  private static final List<Condition> CONDITIONS =
      List.of(Condition.STOPPED, Condition.RECOVERING, Condition.RUNNING);

  byte[] encode() {
    ByteWriter out =
        incarnation.write(Members.write(new ByteWriter().u8(VERSION).u64(cluster), sender));
    ByteWriter whole =
        switch (message) {
          case Message.Raft raft -> out.u8('R').sized(raft.bytes());
          case Message.Forward forward -> out.u8('W').sized(forward.operation());
          case Message.Hello hello ->
              write(
                  hello
                      .yours()
                      .write(
                          Members.writeAll(
                              out.u8('H')
                                  .u8(CONDITIONS.indexOf(hello.condition()))
                                  .u8(bit(hello.leading()))
                                  .u8(bit(hello.diskNearlyFull()))
                                  .varint(hello.committed()),
                              hello.voters()))
                      .u8(hello.reads()),
                  hello.alarms());
          case Message.Behind behind -> out.u8('B').varint(behind.base());
          case Message.Replaying replaying -> out.u8('Y').varint(replaying.applied());
          case Message.WantEffects want ->
              out.u8('e').varint(want.after()).u8(bit(want.mayFetch()));
          case Message.EffectFrames some -> out.u8('f').varint(some.after()).sized(some.frames());
          case Message.Shortcut shortcut -> out.u8('S').varint(shortcut.checkpoint());
          case Message.Fetch fetch -> out.u8('F').u64(fetch.transfer()).u8(bit(fetch.fresh()));
          case Message.Offer offer ->
              out.u8('O').u64(offer.transfer()).sized(offer.manifest().encode());
          case Message.Read read -> write(out.u8('D'), read);
          case Message.Chunk chunk -> write(out.u8('C'), chunk.of()).sized(chunk.bytes());
          case Message.Unsound unsound -> out.u8('U').u64(unsound.transfer());
          case Message.Change change ->
              Members.write(
                      Members.writeAll(out.u8('M').u64(change.request()), change.voters()),
                      change.member())
                  .u8(bit(change.add()));
          case Message.ChangeRefused refused ->
              out.u8('N').u64(refused.request()).text(refused.reason());
          case Message.RollCall call -> out.u8('L').u64(call.nonce());
          case Message.Present present -> out.u8('P').u64(present.nonce());
        };
    return whole.finish();
  }

  static Envelope decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int version = in.u8();
    if (version != VERSION) {
      throw new MalformedException(
          "a peer speaks version " + version + " of the protocol, and this node " + VERSION);
    }
    return new Envelope(in.u64(), Members.read(in), Incarnation.read(in), message(in));
  }

  private static Message message(ByteReader in) {
    return switch (in.u8()) {
      case 'R' -> new Message.Raft(in.sized());
      case 'W' -> new Message.Forward(in.sized());
      case 'H' ->
          new Message.Hello(
              CONDITIONS.get(in.count(CONDITIONS.size() - 1)),
              in.u8() != 0,
              in.u8() != 0,
              in.varint(),
              Members.readAll(in),
              Incarnation.read(in),
              in.remaining() > 0 ? in.u8() : 1,
              alarms(in));
      case 'B' -> new Message.Behind(in.varint());
      case 'Y' -> new Message.Replaying(in.varint());
      case 'e' -> new Message.WantEffects(in.varint(), in.u8() != 0);
      case 'f' -> new Message.EffectFrames(in.varint(), in.sized());
      case 'S' -> new Message.Shortcut(in.varint());
      case 'F' -> new Message.Fetch(in.u64(), in.u8() != 0);
      case 'O' -> new Message.Offer(in.u64(), Manifest.decode(in.sized()));
      case 'D' -> read(in);
      case 'C' -> new Message.Chunk(read(in), in.sized());
      case 'U' -> new Message.Unsound(in.u64());
      case 'M' -> new Message.Change(in.u64(), Members.readAll(in), Members.read(in), in.u8() != 0);
      case 'N' -> new Message.ChangeRefused(in.u64(), in.text());
      case 'L' -> new Message.RollCall(in.u64());
      case 'P' -> new Message.Present(in.u64());
      default -> throw new MalformedException("an unknown kind of peer message");
    };
  }

  private static ByteWriter write(ByteWriter out, List<Alarm> alarms) {
    out.varint(alarms.size());
    alarms.forEach(alarm -> out.text(alarm.kind()).text(alarm.subject()).text(alarm.cause()));
    return out;
  }

  private static List<Alarm> alarms(ByteReader in) {
    List<Alarm> alarms = new ArrayList<>();
    for (int left = in.remaining() > 0 ? in.count(in.remaining()) : 0; left > 0; left--) {
      alarms.add(new Alarm(in.text(), in.text(), in.text()));
    }
    return alarms;
  }

  private static ByteWriter write(ByteWriter out, Message.Read read) {
    return out.u64(read.transfer()).varint(read.file()).varint(read.offset());
  }

  private static Message.Read read(ByteReader in) {
    return new Message.Read(in.u64(), in.count(Integer.MAX_VALUE), in.varint());
  }

  static int bit(boolean value) {
    return value ? 1 : 0;
  }
}
