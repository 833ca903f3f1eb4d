// The SQL that users send. A peer accepts only `onlyQuery`; the shell turns the other statements into edits.
grammar Sql;

options { caseInsensitive = true; }

onlyQuery : query ';'* EOF ;
onlyStatement : statement ';'* EOF ;

statement
    : query                                                          # read
    | INSERT INTO name names? (OVERRIDING SYSTEM VALUE)?
        (query | DEFAULT VALUES) returning?                          # insert
    | UPDATE table SET assignment (',' assignment)* (WHERE expr)?    # update
    | DELETE FROM table (WHERE expr)?                                # delete
    | (BEGIN | START) TRANSACTION?                                   # begin
    | (COMMIT | END) TRANSACTION?                                    # commit
    | ROLLBACK TRANSACTION?                                          # rollback
    ;
assignment : name '=' expr ;
returning : RETURNING ('*' | name (',' name)*) ;

query : (WITH RECURSIVE? common (',' common)*)? body orderBy? paging ;
common : name names? AS (NOT? MATERIALIZED)? '(' query ')' ;
paging
    : (LIMIT (limit=operand | ALL))? (OFFSET offset=operand (ROW | ROWS)?)?
    | LIMIT offset=operand ',' limit=operand
    | (OFFSET offset=operand (ROW | ROWS))? FETCH (FIRST | NEXT) limit=operand (ROW | ROWS) ONLY
    ;

body
    : body op=INTERSECT (ALL | DISTINCT)? body          # compound
    | body op=(UNION | EXCEPT) (ALL | DISTINCT)? body   # compound
    | SELECT (ALL | DISTINCT)? item (',' item)* (FROM from)? (WHERE where=expr)?
        (GROUP BY exprs)? (HAVING having=expr)?         # select
    | VALUES '(' exprs ')' (',' '(' exprs ')')*         # values
    | '(' query ')'                                     # nested
    ;
item : (name '.')? '*' # star | expr alias? # output ;
alias : AS? name | AS STRING ;

from : joined (',' joined)* ;
joined : source join* ;
join
    : CROSS JOIN source
    | NATURAL? (INNER | side=(LEFT | RIGHT | FULL) OUTER?)? JOIN source (ON expr | USING names)?
    ;
source : table | '(' query ')' (alias names?)? ;
table : name alias? ;

orderBy : ORDER BY ordering (',' ordering)* ;
ordering : expr (ASC | DESC)? (NULLS (FIRST | LAST))? ;

exprs : expr (',' expr)* ;
expr
    : NOT expr              # not
    | expr op=AND expr      # junction
    | expr op=OR expr       # junction
    | operand test?         # predicate
    ;
test
    : op=('=' | '==' | '<>' | '!=' | '<' | '<=' | '>' | '>=') operand   # compare
    | NOT? BETWEEN operand AND operand                                  # between
    | NOT? IN '(' query ')'                                             # inQuery
    | NOT? IN '(' exprs? ')'                                            # inList
    | NOT? (LIKE | ILIKE) operand (ESCAPE STRING)?                      # like
    | (ISNULL | NOTNULL)                                                # isNull
    | IS NOT? PLACEHOLDER                                               # isPlaceholder
    | IS NOT? (DISTINCT FROM)? operand                                  # is
    ;
operand
    : literal                                                           # constant
    | DEFAULT                                                           # byDefault
    | operand '::' type                                                 # cast
    | op=('+' | '-') operand                                            # signed
    | operand op=('*' | '/' | '%') operand                              # binary
    | operand op=('+' | '-') operand                                    # binary
    | operand op='||' operand                                           # binary
    | CAST '(' expr AS type ')'                                         # cast
    | CASE subject=expr? when+ (ELSE otherwise=expr)? END               # case
    | EXTRACT '(' name FROM expr ')'                                    # extract
    | EXISTS '(' query ')'                                              # exists
    | '(' query ')'                                                     # subquery
    | '(' exprs ')'                                                     # tuple
    | name '(' (all='*' | (ALL | DISTINCT)? exprs orderBy?)? ')'
        (FILTER '(' WHERE filter=expr ')')? (OVER '(' window ')')?      # call
    | (qualifier=name '.')? column=name                                 # reference
    ;
when : WHEN expr THEN expr ;
window : (PARTITION BY exprs)? orderBy? (unit=(ROWS | RANGE) (bound | BETWEEN bound AND bound))? ;
bound : (UNBOUNDED | NUMBER) (PRECEDING | FOLLOWING) | CURRENT ROW ;
type : name (PRECISION | VARYING)? ('(' NUMBER (',' NUMBER)? ')')? ;
literal
    : NUMBER | prefix=(DATE | TIMESTAMP | PLACEHOLDER)? STRING | NULL | TRUE | FALSE | CURRENT_DATE | CURRENT_TIMESTAMP
    ;

names : '(' name (',' name)* ')' ;
name
    : WORD | QUOTED
    | BEGIN | COMMIT | CURRENT | DATE | END | ESCAPE | EXTRACT | FILTER | FIRST | FOLLOWING | LAST | MATERIALIZED
    | NEXT | NULLS | OFFSET | ONLY | OVER | PARTITION | PLACEHOLDER | PRECEDING | PRECISION | RANGE | RECURSIVE | ROLLBACK
    | ROW | ROWS | START | TIMESTAMP | TRANSACTION | UNBOUNDED | VARYING | OVERRIDING | RETURNING | SYSTEM | VALUE
    | ISNULL | NOTNULL
    ;

ALL: 'all'; AND: 'and'; AS: 'as'; ASC: 'asc'; BEGIN: 'begin'; BETWEEN: 'between'; BY: 'by'; CASE: 'case';
CAST: 'cast'; COMMIT: 'commit'; CROSS: 'cross'; CURRENT: 'current'; CURRENT_DATE: 'current_date';
CURRENT_TIMESTAMP: 'current_timestamp'; DATE: 'date'; DEFAULT: 'default'; DELETE: 'delete'; DESC: 'desc';
DISTINCT: 'distinct'; ELSE: 'else'; END: 'end'; ESCAPE: 'escape'; EXCEPT: 'except'; EXISTS: 'exists';
EXTRACT: 'extract'; FALSE: 'false'; FETCH: 'fetch'; FILTER: 'filter'; FIRST: 'first'; FOLLOWING: 'following';
FROM: 'from'; FULL: 'full'; GROUP: 'group'; HAVING: 'having'; ILIKE: 'ilike'; IN: 'in'; INNER: 'inner';
INSERT: 'insert'; INTERSECT: 'intersect'; INTO: 'into'; IS: 'is'; JOIN: 'join'; LAST: 'last'; LEFT: 'left';
LIKE: 'like'; LIMIT: 'limit'; MATERIALIZED: 'materialized'; NATURAL: 'natural'; NEXT: 'next'; NOT: 'not';
NULL: 'null'; NULLS: 'nulls'; OFFSET: 'offset'; ON: 'on'; ONLY: 'only'; OR: 'or'; ORDER: 'order'; OUTER: 'outer';
OVER: 'over'; PARTITION: 'partition'; PLACEHOLDER: 'placeholder'; PRECEDING: 'preceding'; PRECISION: 'precision';
RANGE: 'range'; RECURSIVE: 'recursive'; RIGHT: 'right'; ROLLBACK: 'rollback'; ROW: 'row';
ROWS: 'rows'; SELECT: 'select'; SET: 'set'; START: 'start'; THEN: 'then'; TIMESTAMP: 'timestamp';
TRANSACTION: 'transaction'; TRUE: 'true'; UNBOUNDED: 'unbounded'; UNION: 'union'; UPDATE: 'update'; USING: 'using';
VALUES: 'values'; VARYING: 'varying'; WHEN: 'when'; WHERE: 'where'; WITH: 'with';
OVERRIDING: 'overriding'; RETURNING: 'returning'; SYSTEM: 'system'; VALUE: 'value'; ISNULL: 'isnull'; NOTNULL: 'notnull';

SEMICOLON : ';' ;
NUMBER : ([0-9]+ ('.' [0-9]*)? | '.' [0-9]+) ('e' [+-]? [0-9]+)? ;
STRING : '\'' (~'\'' | '\'\'')* '\'' ;
QUOTED : '"' (~'"' | '""')+ '"' | '`' ~'`'+ '`' ;
WORD options { caseInsensitive = false; } : [\p{L}_] [\p{L}\p{N}_]* ;
SPACE : ([ \t\r\n\f\u00a0\ufeff]+ | '--' ~[\r\n]*) -> skip ;
COMMENT : '/*' { if (Comments.skipRest(this)) skip(); } ;

// These are in no rule, so the parser reports them with their place.
UNCLOSED : '\'' (~'\'' | '\'\'')* | '"' (~'"' | '""')* ;
// Otherwise 0x10 would be a 0 with the alias x10.
MISSPELT_NUMBER : NUMBER [a-z_] [a-z0-9_]* ;
STRAY : . ;
