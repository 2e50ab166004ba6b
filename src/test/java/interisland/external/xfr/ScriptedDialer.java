package interisland.external.xfr;

import interisland.dns.Rr;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Section;

/** Stands for every ordinary server. A script that gives no messages is a silent server. */
public final class ScriptedDialer implements Dialer {
  public final List<Message> requests = new ArrayList<>();
  public Function<Message, List<Message>> script = _ -> List.of();

  /** The requests that get no outcome until {@link #timeOut}. */
  public Predicate<Message> hangs = _ -> false;

  /** The requests on which the server closes the connection. */
  public Predicate<Message> hangsUp = _ -> false;

  /** The hosts that have a script of their own. */
  public final Map<String, Function<Message, List<Message>>> scripts = new HashMap<>();

  public boolean dropsUdp;

  /** A host that replies to nothing, and how many requests it was sent. */
  public String deadHost = "";

  public int sentToDeadHost;

  /** Whether the requests that hang have replies for {@link #answerLate}. */
  public boolean slow;

  private final List<CompletableFuture<?>> hanging = new ArrayList<>();

  private final List<Runnable> lateReplies = new ArrayList<>();

  /** Gives each request that hangs the reply that the script had when it was made. */
  public void answerLate() {
    List.copyOf(lateReplies).forEach(Runnable::run);
    lateReplies.clear();
  }

  /** Ends up to so many of them, oldest first. */
  public void timeOut(int most) {
    hanging.stream()
        .filter(each -> !each.isDone())
        .limit(most)
        .toList()
        .forEach(each -> each.completeExceptionally(new SocketTimeoutException("no reply")));
  }

  /** An authoritative reply with these records as its answer. */
  public static Message reply(Message request, int rcode, List<Rr> answer) {
    Message reply = new Message(request.getHeader().getID());
    reply.getHeader().setFlag(Flags.QR);
    reply.getHeader().setFlag(Flags.AA);
    reply.getHeader().setRcode(rcode);
    reply.addRecord(request.getQuestion(), Section.QUESTION);
    answer.forEach(record -> reply.addRecord(record.toDnsjava(), Section.ANSWER));
    return reply;
  }

  public long count(int type) {
    return requests.stream().filter(request -> request.getQuestion().getType() == type).count();
  }

  @Override
  public int newId() {
    return requests.size() & 0xffff;
  }

  @Override
  public CompletableFuture<byte[]> overUdp(Server server, byte[] request, boolean asServer) {
    if (dropsUdp) {
      return CompletableFuture.failedFuture(new SocketTimeoutException("no reply over UDP"));
    }
    List<byte[]> replies = new ArrayList<>();
    return overTcp(server, request, replies::add).thenApply(_ -> replies.getFirst());
  }

  @Override
  public CompletableFuture<?> overTcp(Server server, byte[] request, Predicate<byte[]> reader) {
    if (server.host().equals(deadHost)) {
      sentToDeadHost++;
      return CompletableFuture.failedFuture(new SocketTimeoutException("no reply"));
    }
    try {
      requests.add(new Message(request));
      if (hangsUp.test(requests.getLast())) {
        throw new EOFException("it closed the connection");
      }
      if (hangs.test(requests.getLast())) {
        CompletableFuture<Boolean> outcome = new CompletableFuture<>();
        hanging.add(outcome);
        if (slow) {
          List<Message> replies = script.apply(requests.getLast());
          lateReplies.add(
              () -> outcome.complete(replies.stream().map(Message::toWire).anyMatch(reader)));
        }
        return outcome;
      }
      for (Message reply : scripts.getOrDefault(server.host(), script).apply(requests.getLast())) {
        if (reader.test(reply.toWire())) {
          return CompletableFuture.completedFuture(true);
        }
      }
      throw new SocketTimeoutException("no reply");
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
