"""What a feature is made of."""


def step(weight):
    """Marks a method as something that can happen. It takes the dice, and calls `only_if` before it changes anything."""

    def mark(method):
        method.weight = weight
        return method

    return mark


class Feature:
    # The commands and flags that it uses, such as "put --wait --tar". See coverage.py.
    draws = []

    def __init__(self, mesh, reads):
        self.mesh, self.reads = mesh, reads

    @classmethod
    def steps(cls):
        return {name: method.weight for name, method in vars(cls).items() if hasattr(method, "weight")}

    def before_enrolling(self, dice):
        """The machines have no keys yet."""

    def after_enrolling(self, dice):
        """All the machines are running, and nothing has been written."""
