"""A stand-in for the log, for the scripts that run the dataflow without one."""

from graphtide.dataflow.ports import EmptyFeed, Offer


class ListFeed(EmptyFeed):
    """Offers all up to `position`, and hands over every batch that it holds."""

    def __init__(self):
        self.position, self.batches = 0, []

    def append(self, batch):
        self.position += 1
        self.batches.append((self.position, batch))

    def offer(self):
        return Offer(self.position, behind=False)

    def peek(self, position):
        return self.batches

    def take(self, position):
        batches, self.batches = self.batches, []
        return batches
