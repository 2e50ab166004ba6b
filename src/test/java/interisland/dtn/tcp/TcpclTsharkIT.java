package interisland.dtn.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.bundle.Wireshark;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wireshark is the independent decoder of a whole session. */
class TcpclTsharkIT {
  @TempDir Path folder;

  @Test
  void readsOurSessionAndJoinsItsSegments() throws Exception {
    try (TcpRig rig = new TcpRig(TcpAddress.Protocol.TCPCL)) {
      TcpRig.End peer = rig.beDialled();
      peer.read(6);
      peer.say(TcpRig.HEADER).read(32);
      peer.say(TcpRig.IONS_INIT);
      byte[] ours = TcpRig.bundle(4, 5000);
      rig.send(ours);
      peer.read(22 + 4096);
      peer.read(18 + ours.length - 4096);
      peer.say("0202%016x%016x".formatted(0, 4096)).say("0201%016x%016x".formatted(0, ours.length));
      byte[] theirs = TcpRig.bundle(2, 10);
      peer.say("0103%016x%08x%016x%s".formatted(0, 0, theirs.length, TcpRig.hex(theirs))).read(18);
      peer.say("050000").read(3);
      Files.write(folder.resolve("in.txt"), peer.transcript);
    }
    Wireshark.run(folder, "text2pcap -q -D -T 40000,4556 in.txt out.pcapng");
    assertThat(field("tcpcl.v4.mhdr.type"))
        .map(Integer::decode)
        .containsExactly(7, 7, 1, 1, 2, 2, 1, 2, 5, 5);
    assertThat(field("tcpcl.v4.sess_init.nodeid_data")).containsExactly("ipn:4.0", "ipn:2.0");
    assertThat(field("bpv7.primary.src_uri")).containsExactly("ipn:4.1", "ipn:2.1");
    assertThat(field("bpv7.crc_status")).containsExactly("1", "1");
    // Every payload that Wireshark cannot look into draws this one.
    assertThat(field("_ws.expert.message")).isSubsetOf("Unknown type code");
  }

  private List<String> field(String name) throws Exception {
    return Wireshark.run(folder, "tshark -2 -r out.pcapng -T fields -e " + name).stream()
        .filter(line -> !line.isEmpty())
        .flatMap(line -> Stream.of(line.split(",", -1)))
        .toList();
  }
}
