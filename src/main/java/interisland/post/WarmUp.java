package interisland.post;

import interisland.codec.Cbor;
import interisland.link.Arrival;
import interisland.link.Flight;
import interisland.link.Lane;
import interisland.link.Progress;
import interisland.link.Topology;
import java.util.List;
import java.util.stream.Stream;

/** First use loads codecs and ciphers, which would hold the state loop as a contact opens. */
final class WarmUp {
  private WarmUp() {}

  /** Any thread may call. */
  static void run(Topology known) {
    Lane lane = new Lane(0, "", "");
    List<Flight> flights = List.of(new Flight("", 0, 0, lane, 0, 0, 0));

    Stream.of(
            new PostCommand.Admit(
                0,
                List.of(new Run("", 0, new byte[0])),
                List.of(new PostCommand.Heard("", 0, new byte[0])),
                List.of(new Arrival("", 0, 0, new byte[0]))),
            new PostCommand.Deliver(),
            new PostCommand.Acknowledge(List.of()),
            new PostCommand.Sent(
                0, new Progress(flights, flights, List.of(new Progress.Release(lane, 0, 0)))))
        .forEach(command -> Cbor.decode(Cbor.encode(command), PostCommand.class));
    if (known.knows(known.self())) {
      var _ = known.keyring().seal(known.self(), Sheet.context(), new byte[0]);
    }
  }
}
