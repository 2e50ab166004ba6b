package interisland.cluster.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import interisland.base.codec.MalformedException;
import interisland.base.health.Alarms.Alarm;
import interisland.base.store.DiskRoom;
import interisland.cluster.folder.Manifest;
import interisland.cluster.log.ClusterStatus.Condition;
import interisland.cluster.log.Floor;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.LogRecord;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Member;
import interisland.cluster.log.Operation;
import interisland.cluster.raft.RaftCodec;
import interisland.cluster.raft.RaftModels;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PeerEnvelopeTest {
  private static final Member MEMBER = new Member("tharsis-1", "10.0.0.1:7000");
  private static final Incarnation INCARNATION = new Incarnation(1, 2, -3);
  private static final Mark MARK = new Mark(9, 2, List.of(MEMBER));
  private static final List<PeerMessage> MESSAGES =
      List.of(
          new PeerMessage.Raft(
              RaftCodec.encode(
                  new RaftCodec.Hinted(
                      RaftCodec.append(RaftModels.endpoint(MEMBER), 3)
                          .setLogEntries(
                              List.of(
                                  RaftModels.entry(
                                      new LogRecord(
                                          1,
                                          3,
                                          new Operation.Voters(List.of(MEMBER), MEMBER).encode()))))
                          .build(),
                      0,
                      0))),
          new PeerMessage.Forward(
              new Operation.Batch(
                      MEMBER,
                      1,
                      2,
                      3,
                      List.of(new Operation.Item(Operation.Item.Kind.PART, new byte[5])))
                  .encode()),
          new PeerMessage.Hello(
              Condition.RUNNING,
              true,
              DiskRoom.TIGHT,
              7,
              List.of(MEMBER),
              INCARNATION,
              List.of(new Alarm("disk-failed", "a", "why")),
              true,
              false,
              new PeerMessage.Doubt(
                  Set.of("TICKET/1"), new Operation.Compare(3, List.of(new byte[] {7, 1, 2})))),
          new PeerMessage.Behind(5),
          new PeerMessage.WantFloor(-3),
          new PeerMessage.GivenFloor(-3, 9, new Floor(1_800_000_000_000L, 8, 6, List.of(MEMBER))),
          new PeerMessage.Fetch(-1, PeerMessage.Want.BARRIER),
          new PeerMessage.Offer(
              4, new Manifest(1, MARK, List.of(new Manifest.File("store/a", 5, -6))), 77),
          new PeerMessage.Read(1, 2, 3, 4, true),
          new PeerMessage.Chunk(1, 2, 3, new byte[] {4}, 9),
          new PeerMessage.WantEffects(5, true),
          new PeerMessage.EffectFrames(5, ByteBuffer.wrap(new byte[] {1, 2})),
          new PeerMessage.Shortcut(6),
          new PeerMessage.Unsound(1),
          new PeerMessage.Unheard(),
          new PeerMessage.MayRefill(),
          new PeerMessage.AskVoters(-4),
          new PeerMessage.CurrentVoters(-4, List.of(MEMBER)),
          new PeerMessage.AskDescent(INCARNATION),
          new PeerMessage.Descends(INCARNATION),
          new PeerMessage.Remembered(INCARNATION),
          new PeerMessage.AskNoted(-2, new Operation.Replacing("old", MEMBER), true),
          new PeerMessage.Noted(-2, true),
          new PeerMessage.Digest(
              9, Set.of("zones"), new TreeMap<>(Map.of("zones", -1L, "TICKET/1", 2L))),
          new PeerMessage.Digest(
              9, Set.of("zones", "TICKET/1"), new TreeMap<>(Map.of("zones", -1L))),
          new PeerMessage.AskApplied(9),
          new PeerMessage.HasApplied(9, 3),
          new PeerMessage.RollCall(-7),
          new PeerMessage.Present(-7),
          new PeerMessage.Change(1, List.of(MEMBER), MEMBER, true),
          new PeerMessage.ChangeRefused(1, "why"));

  @Test
  void everyMessageComesBackAsSent() {
    for (PeerMessage message : MESSAGES) {
      PeerEnvelope envelope =
          new PeerEnvelope(
              -5, MEMBER, "gateway.example:7053", new Member("z", "z:2"), INCARNATION, message);
      assertThat(PeerEnvelope.decode(envelope.encode()))
          .usingRecursiveComparison()
          .isEqualTo(envelope);
    }
  }

  @Test
  void effectsAreSentWithoutTheRestOfTheirBufferWhichMayThenBeReused() {
    byte[] buffer = {1, 2, 3};
    PeerMessage some = new PeerMessage.EffectFrames(5, ByteBuffer.wrap(buffer, 0, 2));
    byte[] sent = new PeerEnvelope(1, MEMBER, "a:1", MEMBER, INCARNATION, some).encode();
    Arrays.fill(buffer, (byte) 9);
    assertThat(PeerEnvelope.decode(sent).message())
        .isInstanceOfSatisfying(
            PeerMessage.EffectFrames.class,
            got -> assertThat(got.frames()).isEqualTo(ByteBuffer.wrap(new byte[] {1, 2})));
  }

  @Property(seed = "1", tries = 5000)
  void aChangedMessageIsReadOrRefusedAsMalformed(
      @ForAll @IntRange(max = 9) int kind, @ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    byte[] bytes =
        new PeerEnvelope(1, MEMBER, "a:1", MEMBER, INCARNATION, MESSAGES.get(kind)).encode();
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    byte[] changed = Arrays.copyOf(bytes, bytes.length - random.nextInt(2));
    Throwable failure =
        catchThrowable(
            () -> {
              switch (PeerEnvelope.decode(changed).message()) {
                case PeerMessage.Raft(byte[] raft) -> RaftCodec.decode(MEMBER, raft);
                case PeerMessage.Forward(byte[] operation) -> Operation.decode(operation);
                default -> {}
              }
            });
    assertThat(failure == null || failure instanceof MalformedException).as("%s", failure).isTrue();
  }

  @Test
  void aManifestNamesOnlyFilesInsideItsFolder() {
    for (String path : List.of("../log", "/etc/passwd", "store/../../x", "")) {
      byte[] manifest = new Manifest(1, MARK, List.of(new Manifest.File(path, 0, 0))).encode();
      assertThatThrownBy(() -> Manifest.decode(manifest))
          .hasMessageContaining("outside its folder");
    }
  }
}
