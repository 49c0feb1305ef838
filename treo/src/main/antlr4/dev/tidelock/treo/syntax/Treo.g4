// Where two alternatives fit the same text, the earlier one wins.
grammar Treo;

options { contextSuperClass = IndexedContext; }

file       : ('section' section=name ';')? ('import' imports+=name ';')* definition* EOF ;
definition : ID '='? component ;
component  : name | inline ;
inline     : signature (atom | group (';' group)*) ;

signature  : ('<' (parameter (',' parameter)*)? '>')? '(' (node (',' node)*)? ')' ;
parameter  : variable (':' type | signature)? ;
node       : variable (mark=('?' | '!' | ':') type?)? | mark=('?' | '!' | ':') type? ;
type       : typeAtom (('*' | '^') typeAtom)* ;
typeAtom   : '$'? name | '(' type ')' ;

// A ';' ends the body of a loop or a branch.
group
    : instance (('*' | '+') instance)*                              # instances
    | ('|' (STRING | variable))? '{' (group (';' group)*)* ('|' predicate)? '}'  # set
    | 'for' ID '=' term group                                       # loop
    | 'if' predicate group otherwise?                               # conditional
    ;
otherwise  : 'else' (group | predicate group otherwise?) ;
instance   : (variable | inline) ('<' (term (',' term)*)? '>')? ports ;
ports      : '(' (port (',' port)*)? ')' ;
port       : ('+' | '&')? variable ;

predicate   : disjunction ('->' predicate)? ;
disjunction : conjunction ('||' conjunction)* ;
conjunction : clause ((',' | '&&') clause)* ;
clause
    : '!' clause                                                        # negation
    | quantifier=('forall' | 'exists') ID ':' term ','? predicate       # quantified
    | 'struct' ID '{' (parameter (',' parameter)*)? '}'                 # struct
    | ID ':' term                                                       # membership
    | term operator=('<' | '<=' | '>' | '>=' | '=' | '==' | '!=') term  # comparison
    | '(' predicate ')'                                                 # nested
    | value=('true' | 'false')                                          # constant
    | variable                                                          # flag
    | variable component                                                # localDefinition
    ;

term
    : <assoc=right> term operator='^' term          # operation
    | '-' term                                      # negative
    | term operator=('*' | '/' | '%') term          # operation
    | term operator=('+' | '-') term                # operation
    | term '..' term                                # range
    | literal                                       # literalTerm
    | variable                                      # reference
    | '(' term ')'                                  # parenthesised
    | '<' (term (',' term)*)? '>'                   # list
    | inline                                        # componentTerm
    | (tuple | '{' tuple+ '}' | variable ports)     # meaningless
    ;
literal    : INTEGER | DECIMAL | STRING | 'true' | 'false' ;
tuple      : '[' term (',' term)* ']' ;
variable   : name tuple* ;
name       : ID ('.' ID)* ;

atom       : '{' part+ '}' ;
part
    : RBA initial* alternative* (language=ID ':' STRING)?   # automaton
    | JAVA STRING                                           # service
    | TAG skipped*                                          # foreign
    ;
skipped     : '{' skipped* '}' | ~('{' | '}' | RBA | JAVA | TAG) ;
initial     : '$' ID '=' (term | 'null' | '*') ';' ;
alternative : ('{' (firing (',' firing)*)? '}')? formula ;
firing      : absent='~'? ID ;
formula     : fact (',' fact)* ;
fact
    : '!' fact                                  # notFact
    | item operator=('=' | '!=') item           # equation
    | ID '(' (item (',' item)*)? ')'            # relation
    | '(' formula ')'                           # nestedFact
    | value=('true' | 'false')                  # constantFact
    ;
item
    : '-' item                                  # negativeItem
    | item operator=('*' | '/' | '%') item      # arithmetic
    | item operator=('+' | '-') item            # arithmetic
    | literal                                   # literalItem
    | ID '(' (item (',' item)*)? ')'            # call
    | ID                                        # namedItem
    | '$' ID next='\''?                         # cell
    | ('null' | '*')                            # noItem
    | '(' item ')'                              # nestedItem
    | '[' item ':' item (',' item ':' item)* ']' # distribution
    ;

RBA          : '#RBA' ;
JAVA         : '#JAVA' | '#Java' ;
TAG          : '#' [A-Za-z]+ ;
ID           : [A-Za-z] [A-Za-z0-9_]* ;
INTEGER      : '0' | [1-9] [0-9]* ;
DECIMAL      : INTEGER '.' [0-9]+ ;
STRING       : '"' ~'"'* '"' ;
SPACE        : [ \t\r\n\f]+ -> skip ;
LINE_COMMENT : '//' ~'\n'* -> skip ;
COMMENT      : '/*' .*? '*/' -> skip ;
OPEN_COMMENT : '/*' (~'*' | '*'+ ~[*/])* '*'* EOF ;
OPEN_STRING  : '"' ~'"'* EOF ;
STRAY        : . ;
