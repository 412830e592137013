"""The list of checks, and what they yield."""

from dataclasses import dataclass


@dataclass
class Break:
    text: str
    exception: str | None = None


CHECKS = {}


def promises(numbers):
    def register(function):
        CHECKS[function.__name__] = function, numbers
        return function

    return register
