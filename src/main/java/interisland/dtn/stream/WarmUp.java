package interisland.dtn.stream;

import interisland.base.codec.Cbor;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Flight;
import interisland.dtn.link.custody.Progress;
import interisland.dtn.link.frame.Arrival;
import interisland.dtn.link.routing.Topology;
import java.util.List;
import java.util.stream.Stream;

/** First use loads codecs and ciphers, which would hold the state loop as a contact opens. */
final class WarmUp {
  private WarmUp() {}

  /** Any thread may call. */
  static void run(Topology known) {
    CustodyQueue lane = new CustodyQueue(0, "", "");
    List<Flight> flights = List.of(new Flight("", 0, 0, lane, 0, 0, 0));

    Stream.of(
            new TransportCommand.Admit(
                0,
                List.of(new Run("", 0, new byte[0])),
                List.of(new TransportCommand.Heard("", 0, new byte[0])),
                List.of(new Arrival("", 0, 0, new byte[0]))),
            new TransportCommand.Deliver(),
            new TransportCommand.Acknowledge(List.of()),
            TransportCommand.Sent.of(
                0, new Progress(flights, flights, List.of(new Progress.Release(lane, 0, 0)))))
        .forEach(command -> Cbor.decode(Cbor.encode(command), TransportCommand.class));
    if (known.knows(known.self())) {
      var _ = known.keyring().seal(known.self(), StreamFrame.context(), new byte[0]);
    }
  }
}
