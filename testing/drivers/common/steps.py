"""A program that is one of several steps, chosen on the command line."""

import argparse
import signal
import sys

from .node import CommandFailed


def run(program, description, steps):
    """`steps` maps each name to the function that does it, and the one that adds its arguments."""
    parser = argparse.ArgumentParser(prog=program, description=description)
    choices = parser.add_subparsers(required=True)
    for name, (step, add_arguments) in steps.items():
        choice = choices.add_parser(name, help=step.__doc__, description=step.__doc__)
        choice.set_defaults(step=step)
        add_arguments(choice)
    arguments = parser.parse_args()
    exit_on_sigterm(1)
    try:
        arguments.step(arguments)
    except (CommandFailed, OSError) as error:
        sys.exit(f"error: {error}")


def exit_on_sigterm(code):
    """Unwinds the stack on the way out, so that every node that was started is stopped."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(code))
