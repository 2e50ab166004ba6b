package interisland.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import interisland.codec.MalformedException;
import interisland.consensus.ClusterStatus.Condition;
import interisland.health.Alarms.Alarm;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class EnvelopeTest {
  private static final Member MEMBER = new Member("tharsis-1", "10.0.0.1:7000");
  private static final Incarnation INCARNATION = new Incarnation(1, 2, -3);
  private static final Mark MARK = new Mark(9, 2, List.of(MEMBER));
  private static final List<Message> MESSAGES =
      List.of(
          new Message.Raft(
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
          new Message.Forward(
              new Operation.Batch(
                      MEMBER,
                      1,
                      2,
                      3,
                      List.of(new Operation.Item(Operation.Item.Kind.PART, new byte[5])))
                  .encode()),
          new Message.Hello(
              Condition.RUNNING,
              true,
              false,
              7,
              List.of(MEMBER),
              INCARNATION,
              2,
              List.of(new Alarm("disk-failed", "a", "why"))),
          new Message.Behind(5),
          new Message.Fetch(-1, true),
          new Message.Offer(4, new Manifest(1, MARK, List.of(new Manifest.File("store/a", 5, -6)))),
          new Message.Chunk(new Message.Read(1, 2, 3), new byte[] {4}),
          new Message.Replaying(5),
          new Message.WantEffects(5, true),
          new Message.EffectFrames(5, new byte[] {1, 2}),
          new Message.Shortcut(6),
          new Message.Unsound(1),
          new Message.RollCall(-7),
          new Message.Present(-7),
          new Message.Change(1, List.of(MEMBER), MEMBER, true),
          new Message.ChangeRefused(1, "why"));

  @Test
  void everyMessageComesBackAsSent() {
    for (Message message : MESSAGES) {
      Envelope envelope = new Envelope(-5, MEMBER, INCARNATION, message);
      assertThat(Envelope.decode(envelope.encode())).usingRecursiveComparison().isEqualTo(envelope);
    }
  }

  @Property(seed = "1", tries = 5000)
  void aChangedMessageIsReadOrRefusedAsMalformed(
      @ForAll @IntRange(max = 9) int kind, @ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    byte[] bytes = new Envelope(1, MEMBER, INCARNATION, MESSAGES.get(kind)).encode();
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    byte[] changed = Arrays.copyOf(bytes, bytes.length - random.nextInt(2));
    Throwable failure =
        catchThrowable(
            () -> {
              switch (Envelope.decode(changed).message()) {
                case Message.Raft(byte[] raft) -> RaftCodec.decode(MEMBER, raft);
                case Message.Forward(byte[] operation) -> Operation.decode(operation);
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
