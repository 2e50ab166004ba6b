package interisland.serve.dns;

import interisland.base.udp.ReturnAddress;
import interisland.base.udp.Scopes;
import interisland.base.udp.UdpSocket;
import interisland.dns.access.SignedRequests;
import interisland.ticket.AfterBatch;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The way back to a UDP client, for a reply that is made later or on another thread. */
record UdpReplies(UdpSocket socket, ReturnAddress envelope, @Nullable Executor flusher)
    implements SignedRequests.Replies {
  UdpReplies(UdpSocket socket, ReturnAddress envelope) {
    this(socket, envelope, null);
  }

  @Override
  public SignedRequests.Replies gatheredOn(Executor loop) {
    return new UdpReplies(socket, envelope, loop);
  }

  @Override
  public InetAddress client() {
    return Scopes.named(envelope.remote().getAddress());
  }

  @Override
  public boolean overTcp() {
    return false;
  }

  /** Sends a miss's reply, in one call with the others of its batch of tickets. */
  void sendWithBatch(byte[] message) {
    var _ = socket.queue(envelope, message);
    AfterBatch.run(socket.flusher());
  }

  @Override
  public CompletableFuture<?> send(byte[] message) {
    if (flusher == null) {
      socket.send(envelope, message);
    } else if (socket.queue(envelope, message)) {
      flusher.execute(socket.flusher());
    }
    return CompletableFuture.completedFuture(message);
  }
}
