package interisland.dtn.stream;

import static interisland.dtn.stream.Conjunction.loss;
import static interisland.dtn.stream.Space.DAY;
import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.store.Keyspace;
import interisland.dtn.bundle.Bundle;
import interisland.dtn.link.frame.Arrival;
import interisland.dtn.link.frame.MulticastPacket;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.stream.Space.Hours;
import interisland.dtn.stream.Transport.Channel;
import interisland.federation.trust.Keyring;
import interisland.node.config.Scenario.Noise;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages from a hub to many islands behind its relays. */
class CircularTest {
  private static final long RATE = 2_000_000;
  private static final int SIZE = 100_000;

  /** The relay r is the nearer of two. */
  private static final class Fan {
    final Space space = new Space(1, 1).islands("hub").relays("r", "s");
    final List<String> names;
    final Island hub;
    final Orbiter r;
    final List<Island> outposts;

    Fan(int count, Hours toR, Hours fromS, Noise noise) {
      names = IntStream.range(0, count).mapToObj(i -> "o" + i).toList();
      space.link("hub", "r", toR, RATE, 10, noise).link("hub", "s", ALWAYS, RATE, 50, noise);
      for (String name : names) {
        space.islands(name).link("r", name, ALWAYS, RATE, 10, noise);
        space.link("s", name, fromS, RATE, 50, noise);
      }
      space.publish();
      hub = new Island(space, "hub", 3, 1);
      r = new Orbiter(space, "r");
      var _ = new Orbiter(space, "s");
      outposts = names.stream().map(name -> new Island(space, name)).toList();
      space.run(SECOND);
    }

    Fan(int count) {
      this(count, ALWAYS, ALWAYS, Noise.NONE);
    }

    void write(int messages, int size) {
      IntStream.range(0, messages).forEach(number -> hub.writeAlike(names, number, size));
    }

    void allRead(int messages, long within) {
      space.runUntil(
          () -> outposts.stream().allMatch(each -> each.read("hub", Channel.DELTA) == messages),
          within);
      for (Island each : outposts) {
        assertThat(each.read("hub", Channel.DELTA)).as(each.name).isEqualTo(messages);
        assertThat(each.alarms.active()).isEmpty();
      }
    }

    long bytesTo(String relay) {
      return space.direction("hub", relay).bytes;
    }

    /** The multicast packets that left the hub while the space was recording. */
    List<MulticastPacket> recorded() {
      List<MulticastPacket> multicastPackets = new ArrayList<>();
      Set<ByteBuffer> seen = new HashSet<>();
      for (byte[] datagram : space.recorded) {
        if (!seen.add(ByteBuffer.wrap(datagram))) {
          continue; // a copy is the same bundle again
        }
        Bundle bundle = Bundle.decode(datagram);
        ByteReader frame = new ByteReader(bundle.payload());
        if (bundle.source().node() == 1 && List.of(0x20, 0x29).contains(frame.u8())) {
          frame.u32();
          frame.varint();
          frame.varint();
          multicastPackets.add(
              MulticastPacket.of(Packet.read(frame.raw(frame.remaining() - Keyring.MAC_BYTES))));
        }
      }
      return multicastPackets;
    }
  }

  @Test
  void thirtyIslandsCostALinkLittleMoreThanOne() {
    List<Long> bytes = new ArrayList<>();
    for (int count : List.of(1, 30)) {
      Fan fan = new Fan(count, ALWAYS, ALWAYS, loss(0.02, 1));
      fan.write(20, SIZE);
      fan.allRead(20, 30 * SECOND);
      fan.space.run(MINUTE);
      bytes.add(fan.bytesTo("r") + fan.bytesTo("s"));
      assertThat(fan.hub.status().heldPackets()).isZero();
      assertThat(fan.r.relay.packets()).isZero();
    }
    assertThat(bytes.getLast()).isLessThan(bytes.getFirst() * 13 / 10);
  }

  @ParameterizedTest
  @ValueSource(
      ints = {
        Island.HEAD_BYTES,
        100,
        Island.HEAD_BYTES + Multicast.PIECE_BYTES,
        Island.HEAD_BYTES + Multicast.PIECE_BYTES + 1,
        Transport.MAX_MESSAGE_BYTES
      })
  void everySizeReachesMoreIslandsThanAMulticastPacketNames(int size) {
    Fan fan = new Fan(MulticastPacket.MAX_ADDRESSEES + 1);
    fan.write(1, size);
    fan.allRead(1, 15 * SECOND);
    assertThat(fan.space.direction("hub", "r").largest).isLessThanOrEqualTo(1460);
  }

  @Test
  void theSourceKeepsOneBodyForAllAndNoneOnceAllHaveIt() {
    Fan fan = new Fan(30);
    fan.space.setDown("r", "o7", true);
    fan.space.setDown("s", "o7", true);
    fan.write(5, SIZE);
    fan.space.run(100);
    assertThat(stored(fan.hub)).as("in custody, and to send again").isLessThan(5 * SIZE * 5 / 2);
    fan.space.run(20 * SECOND);
    assertThat(stored(fan.hub)).isGreaterThan(5 * SIZE);
    fan.space.setDown("r", "o7", false);
    fan.allRead(5, 10 * MINUTE);
    fan.space.run(10 * MINUTE);
    assertThat(stored(fan.hub)).isLessThan(SIZE / 4);
  }

  private static long stored(Island island) {
    long[] bytes = {0};
    island
        .gateways
        .getFirst()
        .store
        .scanPrefix(
            new byte[] {(byte) Keyspace.POST.code()},
            (key, value) -> {
              bytes[0] += key.length + value.length;
              return true;
            });
    return bytes[0];
  }

  @Test
  void multicastPacketsGoRoundADeadRelayStillTogether() {
    Fan fan = new Fan(10);
    fan.r.kill();
    fan.write(10, SIZE);
    fan.allRead(10, 20 * SECOND);
    assertThat(fan.bytesTo("s")).isLessThan(15 * SIZE);
  }

  @Test
  void nothingIsSentAgainWhileItTakesTheSlowWayRoundADeadRelay() {
    Fan fan = new Fan(10, ALWAYS, new Hours(10 * MINUTE, DAY, 0), Noise.NONE);
    fan.r.kill();
    fan.write(10, SIZE);
    fan.allRead(10, 11 * MINUTE);
    assertThat(fan.bytesTo("s")).isLessThan(15 * SIZE);
  }

  @Test
  void multicastPacketsThatMissTheirContactTakeAnother() {
    Fan fan = new Fan(10, new Hours(0, 3 * SECOND, DAY), ALWAYS, Noise.NONE);
    fan.write(20, SIZE);
    fan.space.run(10 * SECOND);
    assertThat(fan.bytesTo("r")).isGreaterThan(3 * SIZE);
    assertThat(fan.bytesTo("s")).isBetween(10L * SIZE, 22L * SIZE);
  }

  @Test
  void aNewLeaderFinishesWhatTheOldOneBegan() {
    Fan fan = new Fan(10);
    fan.write(20, SIZE);
    fan.space.run(3 * SECOND);
    fan.outposts.forEach(each -> each.gateways.getFirst().reloadFromStore());
    fan.hub.killLeader();
    fan.allRead(20, 15 * SECOND);
    assertThat(fan.bytesTo("r") + fan.bytesTo("s")).isLessThan(35 * SIZE);
  }

  @Test
  void whatARelayLostIsSentAgainToEach() {
    Fan fan = new Fan(3);
    fan.names.forEach(name -> fan.space.setDown("r", name, true));
    fan.write(2, SIZE);
    fan.space.run(2 * SECOND);
    assertThat(fan.hub.status().heldPackets()).isZero();
    fan.r.restart(true);
    fan.names.forEach(name -> fan.space.setDown("r", name, false));
    fan.allRead(2, HOUR);
  }

  /** Flipping a bit of the cipher text is all that a fellow recipient could do with the key. */
  @Test
  void sharedPayloadsCannotBeReadAlteredOrReplayed() {
    Fan fan = new Fan(2);
    Island victim = fan.outposts.getLast();
    fan.space.setDown("r", victim.name, true);
    fan.space.setDown("s", victim.name, true);
    fan.space.recording = true;
    fan.write(1, 5000);
    fan.space.run(SECOND);
    byte[] plain = Arrays.copyOfRange(Island.message(Channel.DELTA, 0, 5000), 100, 108);
    assertThat(fan.space.recorded)
        .noneMatch(each -> new String(each, ISO_8859_1).contains(new String(plain, ISO_8859_1)));
    List<MulticastPacket> multicastPackets = fan.recorded().subList(0, 5);
    MulticastPacket covers = multicastPackets.getFirst();

    for (MulticastPacket.Addressee each : covers.addressees()) {
      hand(victim, new Packet(1, 5, 5, false, 1, each.sealed()));
    }
    for (MulticastPacket multicastPacket : multicastPackets.subList(1, 5)) {
      byte[] altered = multicastPacket.sharedPayload().clone();
      altered[altered.length - 1] ^= 1;
      hand(victim, enclosing(altered));
    }
    fan.space.run(SECOND);
    assertThat(victim.status().destinations().getFirst().receivedFragments()).isOne();

    for (int round = 0; round < 2; round++) {
      multicastPackets
          .subList(1, 5)
          .reversed()
          .forEach(multicastPacket -> hand(victim, enclosing(multicastPacket.sharedPayload())));
      hand(victim, covers.streamFrame(covers.addressees().getLast()));
      fan.space.run(SECOND);
      assertThat(victim.read("hub", Channel.DELTA)).isOne();
    }
  }

  @Test
  void aMulticastPacketThatNamesAnIslandTwiceOrTooManyIsMalformed() {
    byte[] many = new byte[MulticastPacket.MAX_ADDRESSEES + 3];
    Arrays.fill(many, (byte) 1);
    for (byte[] contents : List.of(new byte[] {1, 9, 4, 0}, many, new byte[] {0, 4, 9})) {
      assertThatThrownBy(() -> MulticastPacket.of(new Packet(1, 0, 5, false, 0, contents)))
          .isInstanceOf(MalformedException.class);
    }
  }

  private static Packet enclosing(byte[] sharedPayload) {
    return new Packet(1, 0, 5, false, 1, new ByteWriter().sized(sharedPayload).varint(5).toBytes());
  }

  private static void hand(Island island, Packet packet) {
    var arrival = new Arrival("r", 0, 0, packet.toBytes());
    var _ =
        island
            .gateways
            .getFirst()
            .state
            .propose(new TransportCommand.Admit(0, List.of(), List.of(), List.of(arrival)));
  }

  @Test
  void whatStillWaitsInTheSharedQueueIsNotSentAgainToEachIsland() {
    Space space = new Space(1, 1).islands("hub").relays("r");
    List<String> names = List.of("o0", "o1", "o2", "o3");
    space.link("hub", "r", ALWAYS, 64_000, 10, Noise.NONE);
    names.forEach(name -> space.islands(name).link("r", name, ALWAYS, RATE, 10, Noise.NONE));
    Island hub = new Island(space.publish(), "hub");
    var _ = new Orbiter(space, "r");
    List<Island> outposts = names.stream().map(name -> new Island(space, name)).toList();
    space.run(SECOND);

    // The second waits for two minutes behind the first.
    hub.writeAlike(names.subList(0, 2), 0, 9 * SIZE);
    hub.writeAlike(names.subList(2, 4), 0, SIZE);
    space.run(10 * MINUTE);

    assertThat(outposts).allMatch(each -> each.read("hub", Channel.DELTA) == 1);
    assertThat(space.direction("hub", "r").packets)
        .isLessThan(10 * SIZE / Multicast.PIECE_BYTES + 5);
  }
}
