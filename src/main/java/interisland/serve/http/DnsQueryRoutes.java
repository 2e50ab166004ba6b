package interisland.serve.http;

import interisland.base.health.Refusal;
import interisland.serve.dns.RequestDispatcher;
import java.io.IOException;
import java.util.Base64;
import java.util.Map;

/** DNS over HTTPS (RFC 8484): the DNS port's answers, in HTTP bodies. */
public final class DnsQueryRoutes implements RouteGroup {
  private static final String PATH = "/dns-query";
  private static final String MEDIA_TYPE = "application/dns-message";
  private static final int MAX_MESSAGE_BYTES = 0xffff;

  private final RequestDispatcher answerer;

  public DnsQueryRoutes(RequestDispatcher answerer) {
    this.answerer = answerer;
  }

  @Override
  public void addTo(Router router) {
    router.getAtOnce(PATH, this::get, "dns").post(PATH, this::post);
  }

  private void get(Call call) throws IOException {
    byte[] message;
    try {
      message = Base64.getUrlDecoder().decode(call.required("dns"));
    } catch (IllegalArgumentException e) {
      throw Refusal.invalid("'dns' must be a DNS message in base64url: " + e.getMessage());
    }
    answer(call, message);
  }

  private void post(Call call) throws IOException {
    if (MEDIA_TYPE.equalsIgnoreCase(call.header("Content-Type"))) {
      answer(call, call.bytes(MAX_MESSAGE_BYTES));
    } else {
      call.json(415, Map.of("error", "the body must have the type " + MEDIA_TYPE));
    }
  }

  private void answer(Call call, byte[] message) throws IOException {
    byte[] reply = Call.await(answerer.answer(message, call.client(), true));
    if (reply.length == 0) {
      throw Refusal.invalid("that is not a DNS query");
    }
    call.reply(200, MEDIA_TYPE, reply);
  }
}
