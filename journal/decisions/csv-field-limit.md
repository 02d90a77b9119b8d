# Store versions in a short CSV export

The last row of the readable CSV took all remaining versions. With 6,000 stores and one row, that passed the 131,072 characters that
Python's `csv` module reads. The raw layout's `query` record had the same fault with a long list of stores.

| Option | Verdict |
|---|---|
| Further rows | A program that converts each row's figures, or counts rows, breaks. |
| Drop the rest | The file no longer says which data it reflects. |
| Further columns | Chosen. Programs that read by header are unaffected, unless they read the versions of such a file. |

No field now exceeds a spreadsheet's 32,767 characters. A long `query` continues in further records, as it did in xlsx.
