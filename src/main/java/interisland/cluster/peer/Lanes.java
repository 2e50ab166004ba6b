package interisland.cluster.peer;

import interisland.base.codec.ByteWriter;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Shares a network between the log and the tickets' journals, whose messages begin with a byte of
 * their own and never wait behind the log's. Nothing arrives until the log listens.
 */
public final class Lanes {
  private static final byte JOURNALS = 'J';

  /** Starts a message of the log's that travels on the journals' connection. */
  private static final byte APART = 'A';

  private final PeerNetwork network;
  private volatile Consumer<byte[]> journals = _ -> {};

  public Lanes(PeerNetwork network) {
    this.network = network;
  }

  private static boolean isOf(byte lane, byte[] message) {
    return message.length > 0 && message[0] == lane;
  }

  private void sendApart(byte lane, String address, byte[] message) {
    network.sendApart(address, new ByteWriter(message.length + 1).u8(lane).raw(message).finish());
  }

  public PeerNetwork forLog() {
    return new PeerNetwork() {
      @Override
      public void listen(Consumer<byte[]> receiver) {
        network.listen(
            message -> {
              if (isOf(JOURNALS, message)) {
                journals.accept(Arrays.copyOfRange(message, 1, message.length));
              } else if (isOf(APART, message)) {
                receiver.accept(Arrays.copyOfRange(message, 1, message.length));
              } else {
                receiver.accept(message);
              }
            });
      }

      @Override
      public void onHangUp(Consumer<byte[]> lastWords) {
        network.onHangUp(
            message -> {
              if (!isOf(JOURNALS, message) && !isOf(APART, message)) {
                lastWords.accept(message);
              }
            });
      }

      @Override
      public void doubt(String address) {
        network.doubt(address);
      }

      @Override
      public void send(String address, byte[] message) {
        network.send(address, message);
      }

      @Override
      public void sendApart(String address, byte[] message) {
        Lanes.this.sendApart(APART, address, message);
      }
    };
  }

  public PeerNetwork forJournals() {
    return new PeerNetwork() {
      @Override
      public void listen(Consumer<byte[]> receiver) {
        journals = receiver;
      }

      @Override
      public void send(String address, byte[] message) {
        Lanes.this.sendApart(JOURNALS, address, message);
      }
    };
  }
}
