"""Input: Postfix at Mars, set up as docs/guide/mail.md says, sends its first mail to an outside domain, and takes its first from another.
Fault: the mail that it sends is deferred twice, for the MX set and then for the host's address. --no-related shows that.
Right: each mail is deferred once, and none bounces.
Needs postfix, named and unbound. Exits 1 while the fault is there."""
from jobs_rig import *
import smtplib

SINK = "127.0.5.25"
tools("postfix", "smtp-sink")
zones = {
    "corp.example.": "@ MX 10 mx.host.example.",
    "host.example.": f"mx A {SINK}",
    "shop.example.": "@ MX 10 mx\nmx A 192.0.2.25",
}
federation(zones, {}, "related_names = 0" * ("--no-related" in sys.argv))

must(f"ip addr add {MARS}/32 dev lo")
D.chmod(0o755)
os.mkdir("queue")
shutil.copytree("/etc/postfix", "postfix")
pathlib.Path("resolv.conf").write_text(f"nameserver {MARS}\n")
must("mount --bind resolv.conf /etc/resolv.conf")  # in the rig's own mount namespace
must("mount --bind postfix /etc/postfix")
pathlib.Path("postfix/main.cf").write_text(
    f"""compatibility_level = 3.6
queue_directory = {D}/queue
data_directory = {D}/data
maillog_file_prefixes = {D}
maillog_file = {D}/mail.log
myhostname = mail.mars
inet_interfaces = {MARS}
inet_protocols = ipv4
mynetworks = 127.0.0.0/8
alias_maps =
local_recipient_maps =
smtpd_sender_restrictions = reject_unknown_sender_domain
minimal_backoff_time = {TRIP + 2}s
queue_run_delay = 1s
maximal_queue_lifetime = 30d
bounce_queue_lifetime = 30d
"""
)
services = [
    f"{name} unix - - n - - {name}" for name in ("smtp", "proxymap", "anvil", "scache", "error")
]
services += [f"{name} unix - - n - 0 bounce" for name in ("bounce", "defer", "trace")]
services += [
    "smtp inet n - n - - smtpd",
    "cleanup unix n - n - 0 cleanup",
    "qmgr unix n - n 300 1 qmgr",
    "rewrite unix - - n - - trivial-rewrite",
    "retry unix - - n - - error",
    "flush unix n - n - 0 flush",
    "postlog unix-dgram n - n - 1 postlogd",
]
pathlib.Path("postfix/master.cf").write_text("\n".join(services) + "\n")
bg(f"smtp-sink -u nobody {SINK}:25 10", "sink.log")
bg("postfix start-fg", "postfix.log")
assert wait(lambda: smtplib.SMTP(MARS, local_hostname="rover.mars").quit(), 60), sh(
    "tail postfix.log mail.log"
)


def offer(sender):
    """The code with which Postfix answers a mail from there."""
    with smtplib.SMTP(MARS, local_hostname="rover.mars") as session:
        session.ehlo()
        session.mail(sender)
        return session.rcpt("crew@mail.mars")[0]


with smtplib.SMTP(MARS, local_hostname="rover.mars") as session:
    session.sendmail("crew@ns.mars", "desk@corp.example", "Subject: hello\n\nFrom Mars.\n")
codes = [offer("desk@shop.example")]
time.sleep(TRIP + 2)
codes.append(offer("desk@shop.example"))
wait(lambda: "status=sent" in open("mail.log").read(), 90)
print(sh("grep -e status= -e reject: mail.log"))
outcomes = re.findall(r"status=(\w+)", open("mail.log").read())
verdict(
    outcomes == ["deferred", "sent"] and codes == [450, 250], f"sent: {outcomes}; taken: {codes}"
)
