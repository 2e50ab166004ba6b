"""Input: `interisland update` adds a record whose owner is not ASCII.
Right: it is refused, and the zone is unchanged. The xn-- form is taken.
Run from the root of a checkout. Exits 1 if the fault is there."""


from clients_rig import *

one()
said = order("update --zone earth. --add 'münchen.earth. 300 IN A 10.0.0.1'")
refused = "is not ASCII" in said and serial(EARTH, "earth.") == 1
order("update --zone earth. --add 'xn--mnchen-3ya.earth. 300 IN A 10.0.0.2'")
found = addresses(EARTH, "xn--mnchen-3ya.earth.")
verdict(refused and found == ["10.0.0.2"], f"{said!r}, and a host gets {found}")
