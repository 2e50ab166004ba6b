package interisland.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LanesTest {
  /** Gives every message back, and then hangs up. */
  private static final class Echo implements PeerNetwork {
    Consumer<byte[]> receiver = _ -> {};
    Consumer<byte[]> lastWords = _ -> {};
    int apart;

    @Override
    public void listen(Consumer<byte[]> listener) {
      receiver = listener;
    }

    @Override
    public void onHangUp(Consumer<byte[]> listener) {
      lastWords = listener;
    }

    @Override
    public void send(String address, byte[] message) {
      receiver.accept(message);
      lastWords.accept(message);
    }

    @Override
    public void sendApart(String address, byte[] message) {
      apart++;
      send(address, message);
    }
  }

  @Test
  void whatTheLogSendsApartReachesTheLogAndItsConnectionsEndIsNoDeath() {
    Echo network = new Echo();
    Lanes lanes = new Lanes(network);
    List<byte[]> log = new ArrayList<>();
    List<byte[]> journals = new ArrayList<>();
    List<byte[]> lastWords = new ArrayList<>();
    lanes.forLog().onHangUp(lastWords::add);
    lanes.forLog().listen(log::add);
    lanes.forJournals().listen(journals::add);

    lanes.forLog().send("peer", new byte[] {2, 1});
    lanes.forLog().sendApart("peer", new byte[] {2, 2});
    lanes.forJournals().send("peer", new byte[] {3});

    assertThat(log).containsExactly(new byte[] {2, 1}, new byte[] {2, 2});
    assertThat(journals).containsExactly(new byte[] {3});
    assertThat(lastWords).containsExactly(new byte[] {2, 1});
    assertThat(network.apart).isEqualTo(2);
  }
}
