package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.Partials;
import interisland.replication.partial.wire.Turn;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** An origin has gone back to a time before it had a zone whose names another island fetched. */
class ForgottenPartialTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theAdoptionDropsAForgottenZoneAndShowsANameThatWasOrderedInIt(boolean everListed) {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna");
    var _ = earth.addPartials();
    Partials partials = luna.addPartials();
    List<Transport.Channel> ofNames = List.of(Transport.Channel.REQUEST, Transport.Channel.REPLY);
    sea.network.lost = message -> !everListed && !ofNames.contains(message.channel());
    earth.add("late.earth", 3);
    luna.replica.entry(() -> partials.want(Name.of("host1.late.earth"), Type.A, false));
    sea.run(70_000);
    assertThat(luna.feeds.isListed(Name.of("late.earth"))).isEqualTo(everListed);

    var _ = sea.rollBack("earth").addPartials();
    sea.network.lost = _ -> false;
    sea.run(260_000);
    Name ordered = Name.of("host2.late.earth");
    luna.replica.entry(() -> partials.want(ordered, Type.A, false, Turn.ORDERED));
    sea.run(70_000);
    assertThat(luna.zone("late.earth").size()).isOne();

    luna.order(new FeedCommand.Adopt("earth"));
    sea.run(70_000);
    assertThat(luna.zone("late.earth")).isNull();
    assertThat(Lookup.answer(luna.zones(), ordered, Type.A, sea.now()).status())
        .isEqualTo(Status.NXDOMAIN);
    assertThat(luna.alarms()).isEmpty();
  }
}
