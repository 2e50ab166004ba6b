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

  private final PeerNetwork network;
  private volatile Consumer<byte[]> journals = _ -> {};

  public Lanes(PeerNetwork network) {
    this.network = network;
  }

  private static boolean isForJournals(byte[] message) {
    return message.length > 0 && message[0] == JOURNALS;
  }

  public PeerNetwork forLog() {
    return new PeerNetwork() {
      @Override
      public void listen(Consumer<byte[]> receiver) {
        network.listen(
            message -> {
              if (isForJournals(message)) {
                journals.accept(Arrays.copyOfRange(message, 1, message.length));
              } else {
                receiver.accept(message);
              }
            });
      }

      @Override
      public void onHangUp(Consumer<byte[]> lastWords) {
        network.onHangUp(
            message -> {
              if (!isForJournals(message)) {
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
        network.sendApart(
            address, new ByteWriter(message.length + 1).u8(JOURNALS).raw(message).finish());
      }
    };
  }
}
