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
    "fe80::1, , true, true",
    "169.254.0.1, , true, true",
    "fe80::1, , false, false",
    "fe80::1, a secret, true, false",
    "fd00::1, , true, false"
  })
  void anInboxThatAnotherLinksHostMayShareIsRefused(
      String address, @Nullable String secret, boolean severalLinks, boolean refused) {
    Requester requester = new Requester(InetAddress.ofLiteral(address), secret);

    Throwable thrown = catchThrowable(() -> requester.requireOwnInbox(_ -> severalLinks));

    assertThat(thrown instanceof Refusal).isEqualTo(refused);
  }
}
