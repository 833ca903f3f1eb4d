# Files, sheets, paths and clients

Each was found by a black-box script. None was fixed in the core.

| fault | chosen | what else was weighed |
|---|---|---|
| `backup` replaced a link or a pipe by a plain file | One `OutputFile` for `backup` and `export`, which refuses. `laptop` writes through a linked `peer.toml`, which it has just read | Following the link: `/dev/stdout` is one, and a rename over the file behind it would undo a `>>`. Following links in `PrivateFiles` for all: root renews files in a folder that a service's user can write |
| `1,8,5,` under three headings was read as 8 and '5', if every line was like it | `StrayCommas` looks for a second reading of each line, with neighbouring cells joined, and refuses only if all have one | Refusing every spare separator is simpler, but some programs end each row with one. For texts any two cells can be joined, so that counts only if the file has a comma before a space. `Oak,Ula,` on every line is thus still misread |
| `8.5E+00` was refused | Digits count as lost only if the exponent goes past those written, or past the 15 that a spreadsheet keeps | |
| `--from-line` checked the lines that it skips | It no longer does. They still settle how dates and numbers are spelt, so an import that goes on reads as its first run did | Skipping rows without a key unasked would drop a grade whose number was forgotten |
| `apply` took a running peer for stopped | A process is known by the ASCII part of its arguments. The launcher uses UTF-8 where there is no locale, and the JVM formats by none | |
| RocksDB could not open a path with a character beyond U+FFFF | `NativePath` opens the folder and gives RocksDB `/proc/self/fd/N`. Other systems get a refusal that says why | No Java string comes out of JNI's modified UTF-8 as four bytes. A link in the temporary folder would be cleaned away under a peer that runs for weeks |
| An `api` host with an underscore | `check` refuses what `java.net.URI` takes for no host. A definition in force still loads, and `link` may have one | Supporting it means another HTTP client than the JDK's |
| A half close, a whole address as target, HTTP/1.0 with keep-alive | All are served | A half close looks like a client that has gone, so it still ends a change stream |
| A date beside a text with an offset | The text is cast to a date, as in PostgreSQL and as the manual had always said | The first cure only dropped the offset, to keep 4 March unequal to its noon. It added a rule in four places, and a black-box test found at once that only midnight matched |
| An old export, after a fill in a foreign key of several columns | `Upserts` asks what the placeholder stands for now | Sending the whole foreign key would enter its other columns as the peer's own values. The third core follows a part of such a key by itself. `Upserts` still asks, or it would commit rows that have not changed |

Allowing exponents brought a silent misread of its own: `1.250E+00` was 1250 in a file with decimal commas. The generated variants missed it, and a black-box test found it. A number with an exponent now has no thousands.

**Sheets as people save them.** Two small sheets were written again in 122 ways, and imported. No number, date or row was misread in silence. A no-break space inside a name is kept, as it
should be in a user's text. A further column, a row of units or totals, and dates that read both ways are refused with their line and cause.
