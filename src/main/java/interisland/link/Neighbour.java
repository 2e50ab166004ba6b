package interisland.link;

import interisland.plan.Window;
import org.jspecify.annotations.Nullable;

/** Both directions of the hop to one custodian. The link loop owns it. */
final class Neighbour {
  final String name;
  final Receiver receiver;
  Sender sender;
  Timing timing;
  private final Outages outages;
  private long sentBytes;
  private long receivedBytes;
  private long heardAt;

  Neighbour(String name, Receiver receiver, Sender sender, Timing timing, Outages outages) {
    this.outages = outages;
    this.name = name;
    this.receiver = receiver;
    this.sender = sender;
    this.timing = timing;
  }

  void receive(Frame frame, int bytes, long now) {
    receivedBytes += bytes;
    heardAt = now;
    switch (frame) {
      case Frame.Source source -> receiver.session(source.session()).source(source, now);
      case Frame.Repair repair -> receiver.session(repair.session()).repair(repair, now);
      case Frame.Report report -> sender.report(report, now);
      case Frame.Probe(boolean answer) when answer -> sender.answered(now);
      case Frame.Probe _ -> receiver.probed();
      case Frame.News news -> outages.heard(name, news.outages());
      case Frame.Query _ -> outages.asked(name);
    }
  }

  /** What should leave next in this open window, if anything. */
  @Nullable Frame next(Window window, long now) {
    Frame first = outages.next(name);
    first = first != null ? first : receiver.next(window, timing, now);
    return first != null ? first : sender.next(window, timing, now);
  }

  void sent(int bytes) {
    sentBytes += bytes;
  }

  boolean hasWork() {
    return receiver.hasWork() || sender.hasWork();
  }

  NeighbourStatus status() {
    return new NeighbourStatus(
        name,
        sender.queued(),
        sender.unconfirmed(),
        sender.resent(),
        sentBytes,
        receivedBytes,
        sender.loss(),
        heardAt,
        sender.isSilent());
  }
}
