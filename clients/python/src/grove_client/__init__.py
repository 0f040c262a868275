"""Sends readings to Grove, with a verdict for each, and reads its exact results."""
from .deployment import Deployment
from .errors import ApiError, GroveError, Unavailable
from .reader import Reader
from .receipt import Receipt
from .results import Missing, MissingSensor, Query, Row, Update
from .sender import Sender
from .values import Value, Values
from .verdict import Verdict

__all__ = ["ApiError", "Deployment", "GroveError", "Missing", "MissingSensor", "Query", "Reader", "Receipt",
           "Row", "Sender", "Unavailable", "Update", "Value", "Values", "Verdict"]
