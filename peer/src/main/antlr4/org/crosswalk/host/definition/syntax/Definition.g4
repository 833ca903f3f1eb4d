// The statements of schema.sql and of .map files, which share their expressions.
// Each statement is parsed by itself, so that one mistake does not hide the next.
grammar Definition;

options { caseInsensitive = true; }

// Schemas

schemaStatement : (createTable | createIndex | alterTable | changeTable) EOF ;

createTable : CREATE TABLE (IF NOT EXISTS)? name '(' tableElement (',' tableElement)* ')' tableOptions? ;
tableOptions : (WITHOUT ROWID | STRICT) (',' tableOptions)? ;
tableElement : tableConstraint | columnDefinition ;
columnDefinition : name typeName columnConstraint* ;

columnConstraint
    : (CONSTRAINT name)?
      ( PRIMARY KEY (ASC | DESC)? | UNIQUE | NOT? NULL | DEFAULT value | check | references | identity )
    ;

identity : AUTOINCREMENT | GENERATED (ALWAYS | BY DEFAULT (ON NULL)?) AS (IDENTITY sequenceOptions? | computed='(' expression ')' WORD?) ;
sequenceOptions : '(' (name | NUMBER | '-' | '.')* ')' ;

tableConstraint
    : (CONSTRAINT name)? (PRIMARY KEY columnList | UNIQUE columnList | FOREIGN KEY columnList references | check)
    ;

check : CHECK '(' expression ')' ;
references : REFERENCES name columnList? referenceAction* deferral? ;
referenceAction : ON (DELETE | UPDATE) (CASCADE | RESTRICT | NO ACTION | SET NULL | SET DEFAULT) ;
deferral : NOT? DEFERRABLE (INITIALLY (DEFERRED | IMMEDIATE))? ;
columnList : '(' name (ASC | DESC)? (',' name (ASC | DESC)?)* ')' ;

createIndex : CREATE UNIQUE? INDEX (IF NOT EXISTS)? index=name? ON table=name columnList (WHERE expression)? ;
alterTable : ALTER TABLE name ADD (tableConstraint | COLUMN? columnDefinition) ;
changeTable
    : ALTER TABLE table=name
      ( RENAME (COLUMN? column=name)? TO newName=name
      | DROP COLUMN? column=name
      | ALTER COLUMN? column=name (SET DATA)? TYPE typeName
      )
    ;

typeName
    : WORD (PRECISION | VARYING)? ('(' size=NUMBER (',' scale=NUMBER)? ')')? ((WITH | WITHOUT) TIME_ZONE)?
    ;

// Mappings

mapping : MAPPING label ':' bodyItem (',' bodyItem)* '->' atom (',' atom)* '.' EOF ;
bodyItem : atom | expression ;
atom : peer=label '.' table=label '(' (term (',' term)*)? ')' ;
term : label ':' expression ;

// A person's rights

right : verb=WORD ('*' | table=label) ('(' name (',' name)* ')')? (WHERE expression)? EOF ;

// Expressions, from the loosest binding to the tightest

expression : conjunction (OR conjunction)* ;
conjunction : negation (AND negation)* ;
negation : NOT negation | predicate ;
predicate : value test? ;

test
    : op=('=' | '==' | '<>' | '!=' | '<' | '<=' | '>' | '>=') value # comparison
    | IS NOT? NULL # nullTest
    | NOT? IN '(' value (',' value)* ')' # inList
    | NOT? BETWEEN value AND value # between
    | NOT? LIKE value # like
    ;

value
    : (NUMBER | STRING | NULL | TRUE | FALSE) # literal
    | WORD STRING # typedLiteral
    | WORD '(' (expression (',' expression)*)? ')' # call
    | name # variable
    | '(' expression ')' # parenthesized
    | CASE subject=expression? branch+ (ELSE otherwise=expression)? END # case
    | CAST '(' expression AS typeName ')' # cast
    | value '::' typeName # postfixCast
    | op=('-' | '+') value # signed
    | value op=('*' | '/' | '%') value # binary
    | value op=('+' | '-') value # binary
    | value op='||' value # binary
    ;

branch : WHEN expression THEN expression ;

// Most keywords may be names. Where a mapping names a peer, a table or a column, nearly all may.

name
    : WORD | QUOTED | ACTION | ADD | ALTER | AND | AS | ASC | AUTOINCREMENT | BETWEEN | CASCADE | COLUMN | DEFAULT
    | DEFERRABLE | DEFERRED | DELETE | DESC | ELSE | END | EXISTS | IF | IMMEDIATE | IN | INDEX | INITIALLY | IS | KEY
    | LIKE | MAPPING | NO | ON | OR | PRECISION | REFERENCES | RESTRICT | ROWID | SET | STRICT | TABLE | THEN | UPDATE
    | VARYING | WHERE | WITH | WITHOUT | ALWAYS | BY | GENERATED | IDENTITY | DATA | DROP | RENAME | TO | TYPE
    ;

label : name | CASE | CAST | CHECK | CONSTRAINT | CREATE | FALSE | FOREIGN | NOT | NULL | PRIMARY | TRUE | UNIQUE | WHEN ;

ACTION : 'ACTION' ;
ADD : 'ADD' ;
ALTER : 'ALTER' ;
ALWAYS : 'ALWAYS' ;
AND : 'AND' ;
AS : 'AS' ;
ASC : 'ASC' ;
BETWEEN : 'BETWEEN' ;
BY : 'BY' ;
CASCADE : 'CASCADE' ;
CASE : 'CASE' ;
CAST : 'CAST' ;
CHECK : 'CHECK' ;
COLUMN : 'COLUMN' ;
CONSTRAINT : 'CONSTRAINT' ;
CREATE : 'CREATE' ;
DATA : 'DATA' ;
DEFAULT : 'DEFAULT' ;
DEFERRABLE : 'DEFERRABLE' ;
DEFERRED : 'DEFERRED' ;
DELETE : 'DELETE' ;
DESC : 'DESC' ;
DROP : 'DROP' ;
ELSE : 'ELSE' ;
END : 'END' ;
EXISTS : 'EXISTS' ;
FALSE : 'FALSE' ;
FOREIGN : 'FOREIGN' ;
GENERATED : 'GENERATED' ;
IDENTITY : 'IDENTITY' ;
IF : 'IF' ;
IMMEDIATE : 'IMMEDIATE' ;
IN : 'IN' ;
INDEX : 'INDEX' ;
INITIALLY : 'INITIALLY' ;
IS : 'IS' ;
KEY : 'KEY' ;
LIKE : 'LIKE' ;
MAPPING : 'MAPPING' ;
NO : 'NO' ;
NOT : 'NOT' ;
NULL : 'NULL' ;
ON : 'ON' ;
OR : 'OR' ;
PRECISION : 'PRECISION' ;
PRIMARY : 'PRIMARY' ;
REFERENCES : 'REFERENCES' ;
RENAME : 'RENAME' ;
RESTRICT : 'RESTRICT' ;
ROWID : 'ROWID' ;
SET : 'SET' ;
STRICT : 'STRICT' ;
TABLE : 'TABLE' ;
THEN : 'THEN' ;
TO : 'TO' ;
TRUE : 'TRUE' ;
TYPE : 'TYPE' ;
UNIQUE : 'UNIQUE' ;
UPDATE : 'UPDATE' ;
VARYING : 'VARYING' ;
WHEN : 'WHEN' ;
WHERE : 'WHERE' ;
WITH : 'WITH' ;
WITHOUT : 'WITHOUT' ;
AUTOINCREMENT : 'AUTO' '_'? 'INCREMENT' ;
TIME_ZONE : 'TIME' SPACE 'ZONE' ;

COLON : ':' ;
COMMA : ',' ;
SEMICOLON : ';' ;
NUMBER : ([0-9]+ ('.' [0-9]*)? | '.' [0-9]+) ('E' [+-]? [0-9]+)? ;
STRING : '\'' (~'\'' | '\'\'')* '\'' ;
WORD options { caseInsensitive = false; } : [\p{L}_] [\p{L}\p{M}\p{N}_$]* ;
QUOTED : '"' (~["\r\n] | '""')+ '"' | '`' ~[`\r\n]+ '`' | '[' ~[\]\r\n]+ ']' ;

// Only in what pg_dump writes, which is read without this grammar's rules.
ARRAY_START : 'ARRAY[' ;
DOLLAR_QUOTE options { caseInsensitive = false; } : '$' ([\p{L}_] [\p{L}\p{N}_]*)? '$' ;
PSQL_LINE : '\\' ('RESTRICT' | 'UNRESTRICT' | 'CONNECT' | 'ENCODING') ' ' ~[\r\n]* ;

COMMENT : ('--' ~[\r\n]* | '/*' .*? '*/') -> skip ;
SPACE : [ \t\r\n\f\u00A0\uFEFF]+ -> skip ;
OPEN_COMMENT : '/*' ;
STRAY : . ;
