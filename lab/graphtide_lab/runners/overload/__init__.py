"""One worker that is offered several times its capacity: warm, cold, or nearly out of memory."""
