"""Input: Postfix at Mars, set up as docs/guide/mail.md says, sends its first mail to an outside domain, and takes its first from another.
Fault: the mail that it sends is deferred twice, for the MX set and then for the host's address. --no-related shows that.
Right: each mail is deferred once, and none bounces.
Needs postfix, named and unbound. Exits 1 while the fault is there."""
from postfix_rig import *

zones = CORP | {"shop.example.": "@ MX 10 mx\nmx A 192.0.2.25"}
federation(zones, {}, "related_names = 0" * ("--no-related" in sys.argv))
postfix(TRIP + 2)


def offer(sender):
    """The code with which Postfix answers a mail from there."""
    with smtplib.SMTP(MARS, local_hostname="rover.mars") as session:
        session.ehlo()
        session.mail(sender)
        return session.rcpt("crew@mail.mars")[0]


mail_to_corp()
codes = [offer("desk@shop.example")]
time.sleep(TRIP + 2)
codes.append(offer("desk@shop.example"))
sent = outcomes()
verdict(sent == ["deferred", "sent"] and codes == [450, 250], f"sent: {sent}; taken: {codes}")
