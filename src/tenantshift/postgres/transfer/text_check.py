"""Has a target of another major version compare how it treats the text of the source's rows."""

from tenantshift.postgres.transfer.messages import CheckText
from tenantshift.postgres.transfer.reader import SourceReader
from tenantshift.postgres.transfer.sender import StepSender
from tenantshift.postgres.upgrades.text_samples import TextSample, TextSampler


class TextCheck:
    """A `RowCheck`. The end of the round reports the target's refusal."""

    def __init__(self, sampler: TextSampler, reader: SourceReader, sender: StepSender) -> None:
        self._sampler = sampler
        self._reader = reader
        self._sender = sender
        self.table_names = set(sampler.table_names)

    async def check_rows(self, name: str, condition: str) -> None:
        sample = await self._sampler.sample_rows(self._reader, name, condition)
        if sample != TextSample():
            await self._sender.add_step(CheckText(name, sample))
            await self._sender.flush()
