package interisland.cluster.message;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.health.Alarms.Alarm;
import interisland.base.store.DiskRoom;
import interisland.cluster.folder.Manifest;
import interisland.cluster.log.ClusterStatus.Condition;
import interisland.cluster.log.Floor;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.Member;
import interisland.cluster.log.Members;
import interisland.cluster.log.Operation;
import interisland.cluster.peer.PeerNetwork;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A message with its sender, as it crosses the network.
 *
 * @param cluster the sender's, or zero if it has none yet
 * @param address where the sender is reached now
 */
public record PeerEnvelope(
    long cluster,
    Member sender,
    String address,
    Member receiver,
    Incarnation incarnation,
    PeerMessage message) {
  /** The first byte. Versions up to 0.4 send 1. */
  public static final int VERSION = 2;

  /** Version 0.7 sends the first two, and takes all but the first for nearly full. */
  private static final List<DiskRoom> ROOMS =
      List.of(DiskRoom.AMPLE, DiskRoom.SHORT, DiskRoom.TIGHT, DiskRoom.NONE);

  private static final List<Condition> CONDITIONS =
      List.of(Condition.STOPPED, Condition.RECOVERING, Condition.RUNNING);

  private static final List<PeerMessage.Want> WANTS =
      List.of(PeerMessage.Want.NEWEST, PeerMessage.Want.FRESH, PeerMessage.Want.BARRIER);

  byte[] encode() {
    ByteWriter out = Members.write(new ByteWriter().u8(VERSION).u64(cluster), sender).text(address);
    incarnation.write(Members.write(out, receiver));
    ByteWriter whole =
        switch (message) {
          case PeerMessage.Raft raft -> out.u8('R').sized(raft.bytes());
          case PeerMessage.Forward forward -> out.u8('W').sized(forward.operation());
          case PeerMessage.Hello hello -> write(out.u8('H'), hello);
          case PeerMessage.Behind behind -> out.u8('B').varint(behind.base());
          case PeerMessage.Unheard _ -> out.u8('u');
          case PeerMessage.Note note -> out.u8('t').sized(note.bytes());
          case PeerMessage.MayRefill _ -> out.u8('y');
          case PeerMessage.AskVoters ask -> out.u8('L').u64(ask.request()).u8(1);
          case PeerMessage.CurrentVoters reply ->
              Members.writeAll(out.u8('V').u64(reply.request()), reply.voters());
          case PeerMessage.AskDescent ask -> ask.from().write(out.u8('i'));
          case PeerMessage.Descends reply -> reply.from().write(out.u8('I'));
          case PeerMessage.Introduction both ->
              write(write(out.u8('G'), both.folders()), both.hello());
          case PeerMessage.Remembered news -> news.yours().write(out.u8('r'));
          case PeerMessage.WantEffects want ->
              out.u8('e').varint(want.after()).u8(bit(want.mayFetch()));
          case PeerMessage.EffectFrames some ->
              out.u8('f')
                  .varint(some.after())
                  .sized(
                      some.frames().array(), some.frames().position(), some.frames().remaining());
          case PeerMessage.Shortcut shortcut -> out.u8('S').varint(shortcut.checkpoint());
          case PeerMessage.WantFloor want -> out.u8('w').u64(want.nonce());
          case PeerMessage.GivenFloor(long nonce, long read, Floor floor) ->
              floor.write(out.u8('v').u64(nonce).varint(read));
          case PeerMessage.Fetch fetch ->
              out.u8('F').u64(fetch.transfer()).u8(WANTS.indexOf(fetch.want()));
          case PeerMessage.Offer offer ->
              out.u8('O')
                  .u64(offer.transfer())
                  .sized(offer.manifest().encode())
                  .varint(offer.reached());
          case PeerMessage.Read read ->
              out.u8('D')
                  .u64(read.transfer())
                  .varint(read.file())
                  .varint(read.offset())
                  .varint(read.length())
                  .u8(bit(read.packed()));
          case PeerMessage.Chunk chunk -> write(out.u8('C'), chunk);
          case PeerMessage.Unsound unsound -> out.u8('U').u64(unsound.transfer());
          case PeerMessage.Change change ->
              Members.write(
                      Members.writeAll(out.u8('M').u64(change.request()), change.voters()),
                      change.member())
                  .u8(bit(change.add()));
          case PeerMessage.ChangeRefused refused ->
              out.u8('N').u64(refused.request()).text(refused.reason());
          case PeerMessage.AskNoted ask ->
              ask.order().write(out.u8('q').u64(ask.request())).u8(bit(ask.begins()));
          case PeerMessage.Noted noted -> out.u8('n').u64(noted.request()).u8(bit(noted.found()));
          case PeerMessage.RollCall call -> out.u8('L').u64(call.nonce());
          case PeerMessage.Present present -> out.u8('P').u64(present.nonce());
          case PeerMessage.Formats own -> out.u8('P').u64(0).u8(own.runs()).u8(own.readyFor());
          case PeerMessage.Digest digest -> write(out, digest);
          case PeerMessage.AskApplied ask -> out.u8('a').varint(ask.position());
          case PeerMessage.HasApplied reply ->
              out.u8('h').varint(reply.position()).varint(reply.lastSkipped());
        };
    return whole.finish();
  }

  static PeerEnvelope decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int version = in.u8();
    if (version != VERSION) {
      throw new MalformedException(
          "a peer speaks version " + version + " of the protocol, and this node " + VERSION);
    }
    return new PeerEnvelope(
        in.u64(), Members.read(in), in.text(), Members.read(in), Incarnation.read(in), message(in));
  }

  private static PeerMessage message(ByteReader in) {
    return switch (in.u8()) {
      case 'R' -> new PeerMessage.Raft(in.sized());
      case 'W' -> new PeerMessage.Forward(in.sized());
      case 'H' -> hello(in);
      case 'B' -> new PeerMessage.Behind(in.varint());
      case 'u' -> new PeerMessage.Unheard();
      case 't' -> new PeerMessage.Note(in.sized());
      case 'y' -> new PeerMessage.MayRefill();
      case 'V' -> new PeerMessage.CurrentVoters(in.u64(), Members.readAll(in));
      case 'i' -> new PeerMessage.AskDescent(Incarnation.read(in));
      case 'I' -> new PeerMessage.Descends(Incarnation.read(in));
      case 'G' -> new PeerMessage.Introduction(folders(in), hello(in));
      case 'r' -> new PeerMessage.Remembered(Incarnation.read(in));
      case 'e' -> new PeerMessage.WantEffects(in.varint(), in.u8() != 0);
      case 'f' -> new PeerMessage.EffectFrames(in.varint(), in.sizedInPlace());
      case 'S' -> new PeerMessage.Shortcut(in.varint());
      case 'w' -> new PeerMessage.WantFloor(in.u64());
      case 'v' -> new PeerMessage.GivenFloor(in.u64(), in.varint(), Floor.read(in));
      case 'F' -> new PeerMessage.Fetch(in.u64(), WANTS.get(in.count(WANTS.size() - 1)));
      case 'O' -> offer(in.u64(), Manifest.decode(in.sized()), in);
      case 'D' -> read(in);
      case 'C' ->
          new PeerMessage.Chunk(
              in.u64(),
              in.count(Integer.MAX_VALUE),
              in.varint(),
              in.sized(),
              in.remaining() > 0 ? in.count(PeerNetwork.MAX_MESSAGE_BYTES) : 0);
      case 'U' -> new PeerMessage.Unsound(in.u64());
      case 'M' ->
          new PeerMessage.Change(in.u64(), Members.readAll(in), Members.read(in), in.u8() != 0);
      case 'N' -> new PeerMessage.ChangeRefused(in.u64(), in.text());
      case 'q' -> new PeerMessage.AskNoted(in.u64(), Operation.Replacing.read(in), in.u8() != 0);
      case 'n' -> new PeerMessage.Noted(in.u64(), in.u8() != 0);
      case 'L' -> {
        long number = in.u64();
        yield in.remaining() > 0
            ? new PeerMessage.AskVoters(number)
            : new PeerMessage.RollCall(number);
      }
      case 'P' -> {
        long nonce = in.u64();
        yield in.remaining() > 0
            ? new PeerMessage.Formats(in.u8(), in.u8())
            : new PeerMessage.Present(nonce);
      }
      case 'g' -> digest(in.varint(), parts(in), in);
      case 'a' -> new PeerMessage.AskApplied(in.varint());
      case 'h' -> new PeerMessage.HasApplied(in.varint(), in.varint());
      default -> throw new MalformedException("an unknown kind of peer message");
    };
  }

  private static PeerMessage.Offer offer(long transfer, Manifest manifest, ByteReader in) {
    return new PeerMessage.Offer(
        transfer, manifest, in.remaining() > 0 ? in.varint() : manifest.mark().position());
  }

  private static ByteWriter write(ByteWriter out, PeerMessage.Hello hello) {
    out.u8(CONDITIONS.indexOf(hello.condition()))
        .u8(bit(hello.leading()))
        .u8(ROOMS.indexOf(hello.room()))
        .varint(hello.committed());
    hello.yours().write(Members.writeAll(out, hello.voters()));
    write(out, hello.alarms()).u8(bit(hello.leaving())).u8(bit(hello.returning()));
    PeerMessage.Doubt doubt = hello.doubt();
    return doubt == null ? out : doubt.slice().write(write(out, doubt.parts()));
  }

  private static PeerMessage.Hello hello(ByteReader in) {
    return new PeerMessage.Hello(
        CONDITIONS.get(in.count(CONDITIONS.size() - 1)),
        in.u8() != 0,
        ROOMS.get(in.count(ROOMS.size() - 1)),
        in.varint(),
        Members.readAll(in),
        Incarnation.read(in),
        alarms(in),
        in.u8() != 0,
        in.u8() != 0,
        in.remaining() > 0 ? new PeerMessage.Doubt(parts(in), Operation.Compare.read(in)) : null);
  }

  private static ByteWriter write(ByteWriter out, Map<Member, Incarnation> folders) {
    out.varint(folders.size());
    folders.forEach((member, folder) -> folder.write(Members.write(out, member)));
    return out;
  }

  private static Map<Member, Incarnation> folders(ByteReader in) {
    Map<Member, Incarnation> folders = new LinkedHashMap<>();
    for (int left = in.count(in.remaining()); left > 0; left--) {
      folders.put(Members.read(in), Incarnation.read(in));
    }
    return folders;
  }

  private static ByteWriter write(ByteWriter out, Set<String> parts) {
    out.varint(parts.size());
    new TreeSet<>(parts).forEach(out::text);
    return out;
  }

  private static Set<String> parts(ByteReader in) {
    return Stream.generate(in::text).limit(in.count(in.remaining())).collect(Collectors.toSet());
  }

  private static ByteWriter write(ByteWriter out, List<Alarm> alarms) {
    out.varint(alarms.size());
    alarms.forEach(alarm -> out.text(alarm.kind()).text(alarm.subject()).text(alarm.cause()));
    return out;
  }

  private static List<Alarm> alarms(ByteReader in) {
    List<Alarm> alarms = new ArrayList<>();
    for (int left = in.count(in.remaining()); left > 0; left--) {
      alarms.add(new Alarm(in.text(), in.text(), in.text()));
    }
    return alarms;
  }

  private static ByteWriter write(ByteWriter out, PeerMessage.Chunk chunk) {
    int length = chunk.bytes().length;
    out.u64(chunk.transfer()).varint(chunk.file()).varint(chunk.offset()).varint(length);
    // With the exact room, the bytes are copied once and not three times.
    out.reserve(length + ByteWriter.varintBytes(chunk.plainLength()));
    return out.raw(chunk.bytes()).varint(chunk.plainLength());
  }

  private static PeerMessage.Read read(ByteReader in) {
    return new PeerMessage.Read(
        in.u64(),
        in.count(Integer.MAX_VALUE),
        in.varint(),
        in.remaining() > 0 ? in.count(Integer.MAX_VALUE) : PeerMessage.Read.UNSTATED_LENGTH,
        in.remaining() > 0 && in.u8() != 0);
  }

  private static ByteWriter write(ByteWriter out, PeerMessage.Digest digest) {
    write(out.u8('g').varint(digest.position()), digest.copied());
    digest.parts().forEach((part, sum) -> out.text(part).u64(sum));
    return out;
  }

  private static PeerMessage.Digest digest(long position, Set<String> copied, ByteReader in) {
    PeerMessage.Digest digest = new PeerMessage.Digest(position, copied, new TreeMap<>());
    while (in.remaining() > 0) {
      digest.parts().put(in.text(), in.u64());
    }
    return digest;
  }

  public static int bit(boolean value) {
    return value ? 1 : 0;
  }
}
