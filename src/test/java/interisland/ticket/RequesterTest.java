package interisland.ticket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import interisland.base.health.Refusal;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequesterTest {
  @ParameterizedTest
  @CsvSource({
    "fe80::1, , true, 1, true",
    "169.254.0.1, , true, 1, true",
    "fe80::1, , false, 1, false",
    "fe80::1, , false, 3, true",
    "fe80::1, a secret, true, 3, false",
    "fd00::1, , true, 3, false"
  })
  void anInboxThatAnotherLinksHostMayShareIsRefused(
      String address,
      @Nullable String secret,
      boolean severalLinks,
      int gateways,
      boolean refused) {
    Requester requester = new Requester(InetAddress.ofLiteral(address), secret);

    Throwable thrown = catchThrowable(() -> requester.requireOwnInbox(gateways, _ -> severalLinks));

    assertThat(thrown instanceof Refusal).isEqualTo(refused);
  }
}
