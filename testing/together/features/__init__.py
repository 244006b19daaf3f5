"""Every feature, by the name that `--features` takes. README.md says how to add one."""

from .allowances import Allowances
from .backlog import Backlog
from .busy import Busy
from .clocks import Clocks
from .clones import Clones
from .courier import Courier
from .distances import Distances
from .everyday import Everyday
from .following import Following
from .full_cards import FullCards
from .kills import Kills
from .laptops import Laptops
from .large import Large
from .links import Links
from .lost_cards import LostCards
from .lost_rows import LostRows
from .messages import Messages
from .partitions import Partitions
from .pins import Pins
from .put import Put
from .refills import Refills
from .restores import Restores
from .retractions import Retractions
from .rot import Rot
from .s3 import S3
from .settings import Settings
from .thefts import Thefts
from .upgrades import Upgrades
from .watch import Watch
from .wipes import Wipes

ALWAYS = {"everyday": Everyday}
# Each history has one or two of these.
WRITERS = {"put": Put, "s3": S3, "watch": Watch}
# And a few of these.
OPTIONAL = {
    "allowances": Allowances,
    "backlog": Backlog,
    "busy": Busy,
    "clocks": Clocks,
    "clones": Clones,
    "courier": Courier,
    "following": Following,
    "full_cards": FullCards,
    "kills": Kills,
    "laptops": Laptops,
    "large": Large,
    "links": Links,
    "lost_cards": LostCards,
    "messages": Messages,
    "partitions": Partitions,
    "pins": Pins,
    "restores": Restores,
    "retractions": Retractions,
    "rot": Rot,
    "settings": Settings,
    "thefts": Thefts,
    "upgrades": Upgrades,
    "wipes": Wipes,
}
# With `--harsh`, one or two of these too. They are slow, and a seed draws all else as it does without them.
HARSH = {"distances": Distances, "lost_rows": LostRows, "refills": Refills}
ALL = ALWAYS | WRITERS | OPTIONAL | HARSH
