"""The client of Waybill's HTTP API. docs/python.md describes it."""

from waybill.client import Client
from waybill.values import Consistency, Event, Rejection, Time, WaybillError, WriteResult

__all__ = ["Client", "Consistency", "Event", "Rejection", "Time", "WaybillError", "WriteResult"]
